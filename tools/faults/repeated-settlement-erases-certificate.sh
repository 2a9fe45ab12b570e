#!/usr/bin/env bash
# Two deals of a's append on b, c and d. Only b gets their commits, and a is lost. On c, the first settlement waits in line, so the commands
# still call the tree "in doubt", and the operators settle it again. Then b is lost too. Ledger d must still be able to commit both deals on
# the root's certificates, which c was given, with no guess. CONTROL=1: each tree is settled once.
[ -x "${1:-}" ] || { echo "usage: $0 PATH/TO/calltree"; exit 2; }
C=$(realpath "$1") d=$(mktemp -d)
cd "$d" || exit 2
export CALLTREE_NETWORK=$d/net XDG_CACHE_HOME=$d/cache XDG_CONFIG_HOME=$d/config
trap '{ kill $(jobs -p); wait; } 2>/dev/null; cd /; rm -rf "$d"' EXIT
bad() { echo "set-up failed: $*"; exit 2; }
fault() { echo "FAULT: $*"; exit 1; }
await() { local until=$((SECONDS + $1)); until eval "$2"; do ((SECONDS < until)) || return 1; sleep .1; done; } # SECONDS CONDITION
q() { "$C" "$@" >out 2>err || bad "$*: $(tail -n 3 out err)"; }
govern() { rm -rf p; "$C" propose "$@" --as auditor --out p >said 2>&1 || return; for f in $(find p -type f); do q devnet approve "$f"; done; "$C" enact p >said 2>&1; }
timeout 280 "$C" devnet --dir net --ledgers a,b,c,d --members alice,bob --seats 4 --scheme ed25519 >devnet.log 2>&1 &
await 120 'grep -qs "are ready" devnet.log' || bad "devnet: $(tail -n 1 devnet.log)"
cat >book.star <<'END'
def deal(ctx):
    for call in [ctx.start(to + "/book.enter", {}) for to in ["b", "c", "d"]]:
        call.wait()
    ctx.call("b/book.idle", {})
    ctx.call("b/book.idle", {})
def enter(ctx):
    ctx.append("journal", ctx.id)
def idle(ctx):
    pass
method(deal, any_member = True)
method(enter, called_by = ["a/book"])
method(idle, called_by = ["a/book"])
END
for ledger in a b c d; do q devnet deploy $ledger book.star; done
q call a/book.deal --as bob --id warm
q devnet delay 450 ledgers
"$C" call a/book.deal --as alice --id one --saved >one.out 2>&1 & one=$!
"$C" call a/book.deal --as alice --id two --saved >two.out 2>&1 & two=$!
await 10 '"$C" holds c --as auditor >out 2>&1; [ "$(grep -c alice out)" = 2 ]' || bad "c holds: $(<out)"
serials=($(grep -oE '\b[0-9a-f]{16}\b' out))
sleep .8; q devnet cut a c; q devnet cut a d
wait $one && wait $two || bad "$(cat one.out two.out)"
sleep 1.5; q devnet kill a all; q devnet delay 0
govern expel b,c,d a || bad "$(<said)"
settle() { govern settle "$1" a "$2" commit; }
settle c ${serials[0]} || bad "$(<said)"
[ -n "${CONTROL:-}" ] || settle c ${serials[0]} || echo "the second settlement: $(tail -n 1 said)"
settle c ${serials[1]} || bad "$(<said)"
q holds c --as auditor; ! grep -q alice out || bad "c still holds: $(<out)"
q devnet kill b all; govern expel c,d b || bad "$(<said)"
settle d ${serials[1]} || bad "$(<said)"
settle d ${serials[0]} || fault "c has lost the root's certificate: $(tail -n 1 said)"
q holds d --as auditor; ! grep -q alice out || bad "d still holds: $(<out)"
echo "ok: d has committed both deals with no guess"
