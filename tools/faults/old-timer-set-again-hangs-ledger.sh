#!/usr/bin/env bash
# On 356aa418 a call sets a timer, whose firing pays on another ledger. A cut loses both. The consortium reopens, upgrades and switches to
# format 8. Alice then makes her lost call again under its id, as errors.md says. The timer must end as a split, and the ledger go on.
# CONTROL=1: she makes it before the switch. EARLIER may name a built 356aa418.
source "$(dirname "$0")/operator-common.inc"
new=$C C=${EARLIER:-$("$checkout/tools/earlier.sh" "$d" 356aa418)} || bad "no earlier release"
found a b
cat >shop.star <<'END'
def order(ctx):
    ctx.schedule("pay", ctx.time_ms + 500, "pay", {})
def pay(ctx):
    ctx.call("b/shop.note")
def note(ctx):
    ctx.open("paid")
    ctx.credit("paid", 1)
method(order, any_member = True)
method(pay)
method(note, any_member = True, called_by = ["a/shop"])
END
for l in a b; do govern contract $l shop --source shop.star; done
shipped a; storage_fails a
order() { q call a/shop.order --id order-1 --as alice --patience 30s; }
order; await 30 'says list b/shop/paid --as auditor && grep -q "paid  *1" out' || bad "the timer has not paid: $(<out)"
lose_disks a; storage_returns a
cut_ledger a b; reopen a
await 30 'says call a/shop.note --as bob' || bad "the ledger has not opened: $(<out)"
C=$new
stop $(folders a b); start $(folders a b); q health --as auditor --wait 90s
[ -z "${CONTROL:-}" ] || { order; sleep 3; }
for l in b a; do govern format $l; done
q call a/shop.note --as bob
order; sleep 3
if ! says call a/shop.note --as bob --patience 60s --timeout 60s; then
  said=$(tail -n 1 out); show health a --as auditor
  ps -o pid,pcpu,time -p "${pid[a1]}"
  kill -QUIT "${pid[a1]}"; sleep 1; grep -A 1 -m 3 -E 'mayBeAnother|idAt' a1.log
  crash $(folders a); start $(folders a)
  says health a --as auditor --wait 30s && restart="cures it" || restart="does not cure it"
  fault "after alice's repeat the ledger takes no call for a minute ($said), and a restart $restart"
fi
show timers a --as auditor; show events a --as alice
q list b/shop/paid --as auditor; grep -q "paid  *1" out || fault "it has paid twice: $(<out)"
q timers a --as auditor; grep -q '^0 timers' out || fault "the timer has not ended"
ok "the timer has ended as a split, and the ledger goes on"
