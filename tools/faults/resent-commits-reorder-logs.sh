#!/usr/bin/env bash
# A file of 600 deals of a's each append to a numbered log on c and on b. Ledger c crashes after it has voted, and loses most of its
# disks. Its cut loses nothing, and a sends it the commits again, so every deal is applied on both. Both logs must then have the deals in
# one order. CONTROL=1: c only restarts. DEALS=40 passes too, since the commits of a block then fit in one record.
[ -x "${1:-}" ] || { echo "usage: $0 PATH/TO/calltree"; exit 2; }
C=$(realpath "$1") d=$(mktemp -d)
cd "$d" || exit 2
export CALLTREE_NETWORK=$d/net XDG_CACHE_HOME=$d/cache XDG_CONFIG_HOME=$d/config
trap '{ kill $(jobs -p); wait; } 2>/dev/null; cd /; rm -rf "$d"' EXIT
bad() { echo "set-up failed: $*"; exit 2; }
fault() { echo "FAULT: $*"; exit 1; }
await() { local until=$((SECONDS + $1)); until eval "$2"; do ((SECONDS < until)) || return 1; sleep .1; done; } # SECONDS CONDITION
q() { "$C" "$@" >out 2>err || bad "$*: $(tail -n 3 out err)"; }
deals=${DEALS:-600}
timeout 280 "$C" devnet --dir net --ledgers a,b,c --members bob --seats 4 --scheme ed25519 --engine "${ENGINE:-simplex}" >devnet.log 2>&1 &
await 120 'grep -qs "are ready" devnet.log' || bad "devnet: $(tail -n 1 devnet.log)"
cat >book.star <<'END'
def deal(ctx):
    ctx.call("c/book.enter", {})
    ctx.call("b/book.enter", {})
def enter(ctx):
    ctx.append("journal", ctx.id)
def entries(ctx):
    return [e[1] for e in ctx.scan("journal/@log/")]
def both(ctx):
    return {"b": entries(ctx), "c": ctx.call("c/book.entries", {})}
method(deal, any_member = True)
method(enter, called_by = ["a/book"])
method(entries, called_by = ["b/book"])
method(both, any_member = True)
END
for ledger in a b c; do q devnet deploy $ledger book.star; done
q devnet delay 900 ledgers
for _ in 1 2; do q call a/book.deal --as bob; done
seq -f '{"id": "INVOICE-2027-%06g", "method": "a/book.deal", "args": {}}' "$deals" >deals.jsonl
"$C" batch deals.jsonl --name a/bob/deals --rows "$deals" --as bob --json --patience 0 --timeout 3m >batch.out 2>batch.err & batch=$!
await 60 '(($("$C" holds c --as auditor --json 2>/dev/null | grep -c INVOICE) >= deals / 2))' || bad "c holds too few: $(tail -n 2 batch.err)"
sleep 1.1 # Its votes have reached a.
q devnet kill c all
sleep 4
if [ -z "${CONTROL:-}" ]; then
  rm -rf net/validators/c-v[01]/data
  q recover net/validators/c-v* --cut c.cut
  q accept c.cut --none
fi
q devnet delay 0; q devnet recover c
if [ -z "${CONTROL:-}" ]; then
  q propose cut @all c.cut --out proposals --as auditor
  for p in proposals/*.proposal; do q devnet approve "$p"; done
  q enact proposals
  q propose reopen c --validator net/validators/c-v0 --timeout 2m --out reopen.proposal
  q devnet approve reopen.proposal; q enact reopen.proposal
fi
await 90 '"$C" holds c --as auditor >out 2>&1 && ! grep -q INVOICE out' || bad "c still holds: $(head -n 3 out)"
q call b/book.both --as bob --json --patience 30s
for ledger in b c; do jq -r ".result.$ledger[]" out >$ledger.log; done
(($(wc -l <b.log) > deals / 2)) || bad "only $(wc -l <b.log) deals have committed"
cmp -s <(sort b.log) <(sort c.log) || bad "the cut has lost some: b has $(wc -l <b.log), and c $(wc -l <c.log)"
moved=$(paste b.log c.log | awk '$1 != $2' | wc -l)
((moved == 0)) || fault "all $(wc -l <b.log) deals are on both ledgers, but $moved have other places in c's log than in b's, such as" \
  "$(paste b.log c.log | awk '$1 != $2 { print "place " NR ": " $1 " on b, " $2 " on c"; exit }')"
echo "ok: both logs have the same $(wc -l <b.log) deals in one order"
