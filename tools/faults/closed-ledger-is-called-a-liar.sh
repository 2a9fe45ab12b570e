#!/usr/bin/env bash
# Ledger c has been cut, its peers have accepted that, and it waits for `propose reopen`. A deal goes from a to b, and from b to c. It must
# be refused because c has yet to reopen. CONTROL=1: a calls c itself.
[ -x "${1:-}" ] || { echo "usage: $0 PATH/TO/calltree"; exit 2; }
C=$(realpath "$1") d=$(mktemp -d)
cd "$d" || exit 2
export CALLTREE_NETWORK=$d/net XDG_CACHE_HOME=$d/cache XDG_CONFIG_HOME=$d/config
trap '{ kill $(jobs -p); wait; } 2>/dev/null; cd /; rm -rf "$d"' EXIT
bad() { echo "set-up failed: $*"; exit 2; }
fault() { echo "FAULT: $*"; exit 1; }
await() { local until=$((SECONDS + $1)); until eval "$2"; do ((SECONDS < until)) || return 1; sleep .1; done; } # SECONDS CONDITION
q() { "$C" "$@" >out 2>err || bad "$*: $(tail -n 3 out err)"; }
timeout 200 "$C" devnet --dir net --ledgers a,b,c --members bob --seats 4 --scheme ed25519 >devnet.log 2>&1 &
await 120 'grep -qs "are ready" devnet.log' || bad "devnet: $(tail -n 1 devnet.log)"
cat >t.star <<'END'
def go(ctx, path):
    if path:
        ctx.call(path[0] + "/t.go", {"path": path[1:]})
method(go, takes = {"path": list}, any_member = True, called_by = ["a/t", "b/t"])
END
for ledger in a b c; do q devnet deploy $ledger t.star; done
q call a/t.go '{"path": ["b", "c"]}' --as bob
q devnet kill c all
rm -rf net/validators/c-v[01]/data
q recover net/validators/c-v* --cut c.cut
q accept c.cut --none
q devnet recover c
q propose cut @all c.cut --out proposals --as auditor
for p in proposals/*.proposal; do q devnet approve "$p"; done
q enact proposals
q propose reopen c --validator net/validators/c-v0 --timeout 2m --out reopen.proposal # Its peers have answered. It is never enacted.
sleep 3
path='["b", "c"]'; [ -z "${CONTROL:-}" ] || path='["c"]'
"$C" call a/t.go "{\"path\": $path}" --as bob --patience 0 --json >out 2>err
jq -e '.code == "unavailable"' out >/dev/null || bad "the call got $(cat out err)"
! grep -q 'cannot know of' out || fault "a certifies that a sound ledger has lied: $(jq -r .reason out)"
echo "ok: $(jq -r .reason out)"
