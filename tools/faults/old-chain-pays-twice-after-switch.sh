#!/usr/bin/env bash
# On 356aa418 a call sets a timer, whose firing stays on its ledger and sets a second, which pays on another. A cut loses all three.
# The consortium reopens, upgrades and switches to
# format 8. Alice then makes her lost call again under its id, as errors.md says. It must not pay again.
# CONTROL=1: she makes it before the switch. EARLIER may name a built 356aa418.
source "$(dirname "$0")/operator-common.inc"
new=$C C=${EARLIER:-$("$checkout/tools/earlier.sh" "$d" 356aa418)} || bad "no earlier release"
found a b
cat >shop.star <<'END'
def order(ctx):
    ctx.schedule("notice", ctx.time_ms + 500, "notice", {})
def notice(ctx):
    ctx.schedule("pay", ctx.time_ms + 500, "pay", {})
def pay(ctx):
    ctx.call("b/shop.note")
def note(ctx):
    ctx.open("paid")
    ctx.credit("paid", 1)
method(order, any_member = True)
method(notice)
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
[ -z "${CONTROL:-}" ] || { order; sleep 5; }
for l in b a; do govern format $l; done
q call a/shop.note --as bob
order; sleep 5
show timers a --as auditor; show events a --as alice
q list b/shop/paid --as auditor; grep -q "paid  *1" out || fault "it has paid twice: $(<out)"
q timers a --as auditor; grep -q '^0 timers' out || fault "the timer has not ended"
ok "it has paid once"
