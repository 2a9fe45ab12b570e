#!/usr/bin/env bash
# Ledger a is upgraded, and b stays on the binary of b4049aa6 ($2). They are parted for a moment while each calls the other.
# Their streams must go on afterwards. CONTROL=1 leaves a on the earlier release too.
source "$(dirname "$0")/bank.inc"
up --ledgers a,b --members x --seats 4 --scheme ed25519 --from "$2"
cat >t.star <<'END'
def go(ctx, path):
    ctx.insert("k/" + ctx.id, {})
    if path:
        ctx.call(path[0] + "/t.go", {"path": path[1:]})
method(go, takes = {"path": list}, any_member = True, called_by = ["a/t", "b/t"])
END
for ledger in a b; do must "$calltree" devnet deploy $ledger t.star; done
[[ -n ${CONTROL:-} ]] || for seat in 0 1 2 3; do must "$calltree" devnet upgrade a $seat; done
crosses() { "$calltree" call "$1/t.go" "{\"path\": [\"$2\"]}" --as x --timeout "$3"; } # ROOT CALLED TIMEOUT
must crosses a b 20s
must crosses b a 20s

must "$calltree" devnet isolate a
calls=()
for _ in {1..5}; do
  crosses a b 2s >/dev/null 2>&1 & calls+=($!)
  crosses b a 2s >/dev/null 2>&1 & calls+=($!)
  sleep 0.5
done
wait "${calls[@]}"
must "$calltree" devnet heal
"$calltree" health --as auditor --wait 20s >out 2>&1 || fault "20 s after the partition, health says: $(tail -n 4 out | xargs)"
must crosses a b 20s
must crosses b a 20s
echo "ok: the streams have gone on"
