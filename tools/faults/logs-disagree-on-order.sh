#!/usr/bin/env bash
# Two deals, one from a and one from b, each add an entry to a numbered log on both ledgers, which are 300 ms apart. Trees act as if
# they had run one at a time, so both logs must have them in one order. CONTROL=1 makes one after the other.
source "$(dirname "$0")/outside-common.inc"
need jq
up --ledgers b --direct=false
cat >book.star <<'END'
def enter(ctx, to = None):
    ctx.append("journal", ctx.id)
    if to:
        ctx.call(to + "/book.enter", {})
def entries(ctx):
    return [ctx.log_entry("journal", n + 1) for n in range(ctx.log_length("journal"))]
def both(ctx):
    return [entries(ctx), ctx.call("b/book.entries", {})]
method(enter, takes = {"to": str}, any_member = True, called_by = ["a/book", "b/book"])
method(entries, called_by = ["a/book"])
method(both, any_member = True)
END
for ledger in a b; do q devnet deploy $ledger book.star; done
q devnet delay 300 ledgers
"$C" call a/book.enter '{"to": "b"}' --as alice --id from-a >first 2>&1 &
[ -z "$CONTROL" ] || await 30 'grep -q committed first'
q call b/book.enter '{"to": "a"}' --as bob --id from-b
wait $! || bad "the first deal: $(<first)"
q call a/book.both --as alice --json
jq -e '.result[0] == .result[1]' out >/dev/null || fault "a later tree reads $(jq -c .result out), which no order of the two deals gives"
echo "ok: both logs have $(jq -c '.result[0]' out)"
