#!/usr/bin/env bash
# Deals that read one record of another ledger and then write it arrive faster than it can serve them. They must go on committing.
# HOW=scan reads a prefix and inserts beneath it, and HOW=balance reads a balance and credits it.
# CONTROL=1: the record is read for update.
source "$(dirname "$0")/bank.inc"

cat >s.star <<'END'
def buy(ctx, how):
    ctx.call("pool/s.price", {"how": how})
    ctx.call("bank/s.pay")
def price(ctx, how):
    if how == "scan":
        ctx.scan("book/", limit = 1)
        ctx.insert("book/" + ctx.id, {})
    elif how == "balance":
        ctx.balance("funds")
        ctx.credit("funds", 1)
    else:
        ctx.put("count", (ctx.get("count") if how == "get" else ctx.get_for_update("count")) + 1)
def pay(ctx):
    ctx.insert(ctx.id, {})
def start(ctx):
    ctx.open("funds")
    ctx.put("count", 0)
method(start, any_member = True)
method(buy, takes = {"how": str}, any_member = True)
method(price, takes = {"how": str}, called_by = ["shop/s"])
method(pay, called_by = ["shop/s"])
END
up --ledgers shop,pool,bank --members x --seats 4 --scheme ed25519
for ledger in shop pool bank; do must "$calltree" devnet deploy $ledger s.star; done
must "$calltree" call pool/s.start --as x
must "$calltree" devnet delay 40 ledgers
how=${HOW:-get}
[[ -z ${CONTROL:-} ]] || how=update
buy() { "$calltree" call shop/s.buy "{\"how\":\"$how\"}" --as x "$@"; }
must buy
calls=()
for second in {0..19}; do
  for _ in {1..15}; do
    { buy --deadline 3s --patience 0 >/dev/null 2>&1; echo "$second $?" >>results; } &
    calls+=($!)
    sleep 0.066
  done
done
wait "${calls[@]}"
count() { awk "\$1 >= $1 && \$1 < $2 && \$2 == 0" results | wc -l; }
early=$(count 0 8) late=$(count 8 16)
((early >= 8)) || give_up "only $early early deals committed"
((late >= 10)) || fault "$early deals of the first eight seconds committed, and $late of the next eight"
echo "ok: $early deals of the first eight seconds committed, and $late of the next eight"
