#!/usr/bin/env bash
# Two deals of a's append on c and d, and a is lost before either hears of the commits. Ledger c settles the first as a commit, on a's receipt.
# Ledger d expels c for a while, and guesses an abort. A settlement is final, so c must then refuse to abort that tree.
# CONTROL=1: c settles both deals first, so that none waits in line.
[ -x "${1:-}" ] || { echo "usage: $0 PATH/TO/calltree"; exit 2; }
C=$(realpath "$1") d=$(mktemp -d)
cd "$d" || exit 2
export CALLTREE_NETWORK=$d/net XDG_CACHE_HOME=$d/cache XDG_CONFIG_HOME=$d/config
trap '{ kill $(jobs -p); wait; } 2>/dev/null; cd /; rm -rf "$d"' EXIT
bad() { echo "set-up failed: $*"; exit 2; }
fault() { echo "FAULT: $*"; exit 1; }
await() { local until=$((SECONDS + $1)); until eval "$2"; do ((SECONDS < until)) || return 1; sleep .1; done; } # SECONDS CONDITION
q() { "$C" "$@" >out 2>err || bad "$*: $(tail -n 3 out err)"; }
govern() { rm -rf p; "$C" propose "$@" --as auditor --out p >said 2>&1 || return; for f in $(find p -type f); do q devnet approve "$f" $guess; done; "$C" enact p >said 2>&1; }
timeout 280 "$C" devnet --dir net --ledgers a,b,c,d --members alice,bob --seats 4 --scheme ed25519 >devnet.log 2>&1 &
await 120 'grep -qs "are ready" devnet.log' || bad "devnet: $(tail -n 1 devnet.log)"
cat >book.star <<'END'
def deal(ctx):
    for call in [ctx.start(to + "/book.enter", {}) for to in ["c", "d"]]:
        call.wait()
    ctx.call("b/book.idle", {})
    ctx.call("b/book.idle", {})
def enter(ctx):
    ctx.append("journal", ctx.id)
def idle(ctx):
    pass
def entries(ctx):
    return [e[1] for e in ctx.scan("journal/@log/")]
method(entries, any_member = True)
method(deal, any_member = True)
method(enter, called_by = ["a/book"])
method(idle, called_by = ["a/book"])
END
for ledger in a b c d; do q devnet deploy $ledger book.star; done
q call a/book.deal --as bob --id warm
q devnet delay 450 ledgers
"$C" call a/book.deal --as alice --id one --saved --receipt one.receipt >one.out 2>&1 & one=$!
"$C" call a/book.deal --as alice --id two --saved --receipt two.receipt >two.out 2>&1 & two=$!
await 10 '"$C" holds c --as auditor >out 2>&1; [ "$(grep -c alice out)" = 2 ]' || bad "c holds: $(<out)"
serial() { grep " $1 " held | grep -oE '\b[0-9a-f]{16}\b'; }; cp out held
sleep .8; q devnet cut a c; q devnet cut a d
wait $one && wait $two || bad "$(cat one.out two.out)"
sleep 1.5; q devnet kill a all; q devnet delay 0
q devnet kill b all; govern expel c,d a && govern expel c,d b || bad "$(<said)" # Ledger b was there only to make the deals slow.
commit() { govern settle c a $(serial $1) commit --receipt $1.receipt || bad "$1: $(<said)"; }
abort() { guess=--guess govern settle $1 a $(serial one) abort --guess; }
commit one
[ -z "${CONTROL:-}" ] || commit two
govern expel d c || bad "$(<said)"
await 40 'abort d' || bad "d cannot guess: $(<said)"
govern ledger d c || bad "$(<said)"; sleep 4
abort c; second=$(tail -n 1 said)
[ -n "${CONTROL:-}" ] || commit two
q devnet heal; q devnet recover a; govern ledger c,d a || bad "$(<said)"; sleep 8
q call c/book.entries --as bob --json; log=$(grep -o '"result":[^]]*]' out)
"$C" status a one --as alice --json >out 2>&1
grep -q '"one"' <<<"$log" || fault "c has settled deal one as a commit, but its log is $log. The root says $(grep -o '"dropped_by":[^]]*]' out || head -c 600 out)"
echo "ok: $second"
