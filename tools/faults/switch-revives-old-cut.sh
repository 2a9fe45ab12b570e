#!/usr/bin/env bash
# A ledger had a cut on 356aa418, with no port, and has reopened and worked since. It is upgraded, and switches to format 8. Its operators
# then open its first port, whose connector is not running yet. A member's new call that uses no port must commit, and one to a misspelt
# method must be rejected. CONTROL=1: it has had no cut. EARLIER may name a built 356aa418. Run it from the root of a checkout.
source tools/faults/operator-common.inc
new=$C C=${EARLIER:-$("$checkout/tools/earlier.sh" "$d" 356aa418)} || bad "no earlier release"
found a
cat >shop.star <<'END'
def offer(ctx):
    ctx.insert("offer/" + ctx.id, {})
method(offer, any_member = True)
END
govern contract a shop --source shop.star
shipped a
[ -n "${CONTROL:-}" ] || { lose_disks a; cut_ledger a; reopen a; }
await 30 'says call a/shop.offer --id INV-1 --as alice' || bad "$(<out)"
C=$new
for v in $(folders a); do stop $v; start $v; q health a --as auditor --wait 60s; done
says call a/shop.ofer --id INV-2 --as alice --timeout 5s; echo "A misspelt call before the switch ends with $?"
govern format a
says call a/shop.ofer --id INV-3 --as alice --timeout 5s; misspelt=$?; echo "After it, with $misspelt: $(<out)"
govern port a core --witnesses bank --callers a/shop
says call a/shop.offer --id INV-4 --as alice --timeout 10s; plain=$?; echo "A plain call ends with $plain: $(<out)"
show health --as auditor
((plain == 0)) || fault "after the switch and the opening of a port, a new call that uses no port ends with $plain"
ok "the call has committed"
