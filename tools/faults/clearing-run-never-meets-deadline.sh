#!/usr/bin/env bash
# A run of 60 payments goes through an empty clearing account on another ledger. Each branch pays 100 in, takes a fee of 1, calls a
# method that notes it, and pays the 99 out. Every order fits, so it needs no turns. With 50 ms between the ledgers, a round trip for
# each turn would take every attempt past its deadline. CONTROL=1: the ledgers are in format 6.
source "$(dirname "$0")/bank.inc"

cat >t.star <<'END'
def start(ctx):
    ctx.open("clearing")
def run(ctx, payments):
    for _ in range(payments):
        ctx.start("b/t.pay")
def pay(ctx):
    ctx.credit("clearing", 100)
    ctx.debit("clearing", 1)
    ctx.call("b/t.note")
    ctx.debit("clearing", 99)
def note(ctx):
    pass
method(start, any_member = True)
method(run, takes = {"payments": int}, any_member = True)
method(pay, called_by = ["a/t"])
method(note, called_by = ["b/t"])
END
up --ledgers a,b --members x --seats 4 --scheme ed25519 ${CONTROL:+--format 6}
for ledger in a b; do must "$calltree" devnet deploy $ledger t.star; done
must "$calltree" call b/t.start --as x
must "$calltree" devnet delay "${DELAY:-50}" ledgers
must "$calltree" call a/t.run '{"payments":1}' --as x
began=$(date +%s%3N)
"$calltree" call a/t.run "{\"payments\":${PAYMENTS:-60}}" --as x --patience 20s --timeout 60s >deal 2>&1
case $? in
  0) echo "ok: the run committed in $(($(date +%s%3N) - began)) ms" ;;
  4) fault "a run that fits in every order is refused on idle ledgers: $(tail -n 1 deal)" ;;
  *) give_up "$(tail -n 3 deal)" ;;
esac
