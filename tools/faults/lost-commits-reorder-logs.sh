#!/usr/bin/env bash
# Two deals of a's each append to a numbered log on c and on b. The one that began later is decided first. Ledger b applies both, while c,
# whose link to a has just gone, still holds them. Then a loses its disks, and is cut back to before them. Ledger c commits both on a's
# own certificates, with no guess, so both logs must have them in one order. CONTROL=1: a only restarts.
[ -x "${1:-}" ] || { echo "usage: $0 PATH/TO/calltree"; exit 2; }
C=$(realpath "$1") d=$(mktemp -d)
cd "$d" || exit 2
export CALLTREE_NETWORK=$d/net XDG_CACHE_HOME=$d/cache XDG_CONFIG_HOME=$d/config
trap '{ kill $(jobs -p); wait; } 2>/dev/null; cd /; rm -rf "$d"' EXIT
bad() { echo "set-up failed: $*"; exit 2; }
fault() { echo "FAULT: $*"; exit 1; }
await() { local until=$((SECONDS + $1)); until eval "$2"; do ((SECONDS < until)) || return 1; sleep .1; done; } # SECONDS CONDITION
q() { "$C" "$@" >out 2>err || bad "$*: $(tail -n 3 out err)"; }
mkdir storage
timeout 280 "$C" devnet --dir net --ledgers a,b,c --members alice,bob --seats 4 --scheme ed25519 --engine "${ENGINE:-simplex}" \
  --backup "$d/storage" >devnet.log 2>&1 &
await 120 'grep -qs "are ready" devnet.log' || bad "devnet: $(tail -n 1 devnet.log)"
cat >book.star <<'END'
def deal(ctx, slow):
    ctx.call("c/book.enter", {})
    ctx.call("b/book.enter", {})
    if slow:
        ctx.call("b/book.idle", {})
def enter(ctx):
    ctx.append("journal", ctx.id)
def idle(ctx):
    pass
def entries(ctx):
    return [e[1] for e in ctx.scan("journal/@log/")]
def both(ctx):
    return {"b": entries(ctx), "c": ctx.call("c/book.entries", {})}
method(deal, takes = {"slow": bool}, any_member = True)
method(enter, called_by = ["a/book"])
method(idle, called_by = ["a/book"])
method(entries, any_member = True, called_by = ["b/book"])
method(both, any_member = True)
END
for ledger in a b c; do q devnet deploy $ledger book.star; done
q devnet delay 700 ledgers
for n in 1 2 3; do q call a/book.deal '{"slow": false}' --as bob --id "warm$n"; done
await 60 '"$C" recover net/validators/a-v3 --dry-run >out 2>&1' || bad "nothing was shipped: $(tail -n 2 out)"
cp -a storage/a a.kept

"$C" call a/book.deal '{"slow": true}' --as alice --id slow --timeout 8s >slow.out 2>&1 & slow=$!
sleep .3
"$C" call a/book.deal '{"slow": false}' --as bob --id quick --timeout 8s >quick.out 2>&1 & quick=$!
sleep 2
q devnet cut a c
wait $slow $quick
q call b/book.entries --as bob --json
grep -q '"quick","slow"' out || bad "b has $(<out): $(cat slow.out quick.out)"
q holds c --as auditor
grep -q quick out && grep -q slow out || bad "c does not hold both deals: $(<out)"

q devnet kill a all
if [ -z "${CONTROL:-}" ]; then
  rm -rf net/validators/a-v*/data storage/a && mv a.kept storage/a
  q recover net/validators/a-v* --cut a.cut
  q accept a.cut --none
fi
q devnet heal; q devnet delay 0; q devnet recover a
if [ -z "${CONTROL:-}" ]; then
  q propose cut @all a.cut --out proposals --as auditor
  for p in proposals/*.proposal; do q devnet approve "$p"; done
  q enact proposals
  q propose reopen a --validator net/validators/a-v0 --timeout 2m --out reopen.proposal
  q devnet approve reopen.proposal; q enact reopen.proposal
fi
await 60 '"$C" holds c --as auditor >out 2>&1 && ! grep -q "quick\|slow" out' || bad "c still holds: $(<out)"
q call b/book.both --as bob --json --patience 30s
logs=$(grep -o '"result":{[^}]*}' out)
grep -q '"c":[^]]*"slow","quick"' <<<"$logs" && fault "a later tree reads $logs, which no order of the two deals gives"
grep -q '"c":[^]]*"quick","slow"' <<<"$logs" || bad "c lacks a deal: $logs"
echo "ok: $logs"
