#!/usr/bin/env bash
# A clerk's key may call a contract and read the whole of it. Its call adds an entry to that contract's numbered log, so it must see the
# event `appended`, which has the number. CONTROL=1 lets the key read the whole ledger.
source "$(dirname "$0")/outside-common.inc"
up
cat >shop.star <<'END'
def bill(ctx):
    ctx.append("invoices", {})
    ctx.emit("billed", {})
method(bill, any_member = True)
END
q devnet deploy a shop.star
prefix=a/shop/; [ -z "$CONTROL" ] || prefix=a/
q delegate add clerk --as alice --method a/shop.bill --read $prefix --expires 1h
q call a/shop.bill --as alice/clerk
for command in events changes; do
  q $command a --as alice/clerk
  grep -q billed out || bad "$command shows no event at all: $(<out)"
  grep -q appended out || missing+=" $command"
done
[ -z "$missing" ] || fault "the clerk is not told its invoice's number by:$missing"
echo "ok: the clerk is told its invoice's number"
