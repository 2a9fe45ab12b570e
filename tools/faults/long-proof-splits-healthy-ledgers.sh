#!/usr/bin/env bash
# A deal of a's calls 17 ledgers with names of 63 letters, so its proof has over 1,200 bytes. One of them votes and goes down, and the
# others commit. Ledger a loses the deal in a cut. The others tell it of the commit, but leave out the proof, and the one that was down
# takes that for an abort. It has lost nothing, and is not named. CONTROL=1: the names have 40 letters.
SEATS=4
source "$(dirname "$0")/operators.inc"
approve() { for v in "${!pid[@]}"; do [ ! -f "$1/${v%?}.proposal" ] || step approve "$1/${v%?}.proposal" --validator "$v"; done; }
export GOMAXPROCS=2
padding=$(printf 'x%.0s' $(seq "$([ -n "${CONTROL:-}" ] && echo 39 || echo 62)"))
others=({b..r}$padding) b=b$padding c=c$padding
found a "${others[@]}"
everyone="{\"path\": [$(printf '"%s",' "${others[@]}" | sed 's/,$//')]}"
await_shipment a
storage_fails
run call a/t.each "$everyone" --as bob
signal STOP $c
"$calltree" call a/t.each "$everyone" --as bob --id deal --timeout 8s >called 2>&1 & caller=$!
sleep .9
signal KILL $b
signal CONT $c
crash $(folders $b)
wait $caller
has_deal $c || give_up "c has not applied the deal: $(cat called)"
crash $(folders a)
wipe $(folders a)
storage_returns
start $(folders $b)
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none
for _ in $(seq 60); do [ "$(trees $b)" = 1 ] && break; sleep .5; done
[ "$(trees $b)" = 1 ] || give_up "b does not hold the deal: $(cat out)"
decree cut a.cut && confirm
want_open a
says health --as auditor --wait 60s; healthy=$?
for _ in $(seq 30); do [ "$(trees $b)" = 0 ] && break; sleep 1; done
[ "$(trees $b)" = 0 ] || { echo "ok: b keeps the tree in doubt"; exit 0; }
says call a/t.each "$everyone" --as bob --id deal; cat out
has_deal $b || fault "the deal is committed on c and aborted on b, neither of which has lost anything; health exits $healthy"
echo "ok: b and c have both committed the deal"
