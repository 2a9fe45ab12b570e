#!/usr/bin/env bash
# A run has 30 loans and 30 deposits on an empty pool, and a third ledger screens each before it reaches the pool. A loan takes 5
# and repays it, so the run fits in any order. With 100 ms between the ledgers, it must commit.
# CONTROL=1: the ledgers are in format 6.
source "$(dirname "$0")/bank.inc"

cat >t.star <<'END'
def start(ctx, pool):
    ctx.open(pool)
def run(ctx, pool, pairs):
    for _ in range(pairs):
        ctx.start("b/t.borrow", {"pool": pool})
        ctx.start("c/t.collect", {"pool": pool})
def borrow(ctx, pool):
    ctx.call("c/t.screen")
    ctx.debit(pool, 5)
    ctx.credit(pool, 5)
def collect(ctx, pool):
    ctx.call("b/t.deposit", {"pool": pool})
def deposit(ctx, pool):
    ctx.call("c/t.screen")
    ctx.credit(pool, 5)
def screen(ctx):
    pass
method(start, takes = {"pool": str}, any_member = True)
method(run, takes = {"pool": str, "pairs": int}, any_member = True)
method(borrow, takes = {"pool": str}, called_by = ["a/t"])
method(collect, takes = {"pool": str}, called_by = ["a/t"])
method(deposit, takes = {"pool": str}, called_by = ["c/t"])
method(screen, called_by = ["b/t"])
END
up --ledgers a,b,c --members x --seats 4 --scheme ed25519 ${CONTROL:+--format 6}
for ledger in a b c; do must "$calltree" devnet deploy $ledger t.star; done
for pool in trial real; do must "$calltree" call b/t.start "{\"pool\":\"$pool\"}" --as x; done
must "$calltree" devnet delay "${DELAY:-100}" ledgers
must "$calltree" call a/t.run '{"pool":"trial","pairs":1}' --as x
began=$(date +%s%3N)
"$calltree" call a/t.run '{"pool":"real","pairs":30}' --as x ${DEADLINE:+--deadline $DEADLINE} --patience 20s --timeout 100s >deal 2>&1
case $? in
  0) echo "ok: the run committed in $(($(date +%s%3N) - began)) ms" ;;
  4) fault "a run that fits in any order is refused on idle ledgers: $(tail -n 1 deal)" ;;
  *) give_up "$(tail -n 3 deal)" ;;
esac
