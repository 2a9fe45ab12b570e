#!/usr/bin/env bash
# A method starts a payment of 20 from an empty account, calls a branch that deposits 20 and tells another ledger, takes a fee of 10 and
# then deposits 50. In the order of the starts the method goes before the payment, and all fits. In a second deal it is the method that is short,
# and takes what its first branch needs while that is away. CONTROL=1 has the branches tell their own ledger.
source "$(dirname "$0")/bank.inc"

cat >t.star <<'END'
def deal(ctx, tell):
    ctx.open(ctx.id)
    payment = ctx.start("a/t.pay")
    ctx.call("a/t.deposit", {"tell": tell})
    ctx.debit(ctx.id, 10)
    ctx.credit(ctx.id, 50)
    payment.wait()
def pay(ctx):
    ctx.debit(ctx.id, 20)
def deposit(ctx, tell):
    ctx.credit(ctx.id, 20)
    ctx.call(tell + "/t.note")
def other(ctx, tell):
    ctx.open(ctx.id)
    parts = [ctx.start("a/t.lend", {"tell": tell}), ctx.start("a/t.deposit", {"tell": "a"})]
    ctx.debit(ctx.id, 40)
    for part in parts:
        part.wait()
def lend(ctx, tell):
    deposit(ctx, tell)
    ctx.debit(ctx.id, 20)
    ctx.credit(ctx.id, 20)
def note(ctx):
    pass
method(deal, takes = {"tell": str}, any_member = True)
method(other, takes = {"tell": str}, any_member = True)
method(lend, takes = {"tell": str}, called_by = ["a/t"])
method(pay, takes = {}, called_by = ["a/t"])
method(deposit, takes = {"tell": str}, called_by = ["a/t"])
method(note, takes = {}, called_by = ["a/t"])
END
up --ledgers a,b --members x --seats 4
for l in a b; do must "$calltree" devnet deploy $l t.star; done
tell=$([ -n "${CONTROL:-}" ] && echo a || echo b) rejected=
for method in deal other; do
  "$calltree" call a/t.$method "{\"tell\": \"$tell\"}" --as x --id $method >out 2>&1
  case $? in
  0) ;;
  3) rejected+=" $method" ;;
  *) give_up "$(cat out)" ;;
  esac
done
[ -z "$rejected" ] || fault "deals that fit in the order of their starts are rejected for good:$rejected"
echo "ok: both commit"
