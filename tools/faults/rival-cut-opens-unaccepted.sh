#!/usr/bin/env bash
# Two cuts of one epoch get their signatures: long.cut keeps bob's payment, and short.cut, from an older backup, does not. The
# validators enter short.cut, but ledger b and bob accept long.cut. "No ledger or client follows a cut without being told to", so a
# must stay closed. But both cuts name the same validators, so they pass for each other: a opens, b commits deals with it, bob spends
# his 100 twice, and his `health` describes the cut that a does not run. CONTROL=1: b and bob accept no cut.
SEATS=4
source "$(dirname "$0")/operators.inc"
found a b
run call a/t.fund '{}' --as bob
await_shipment a
cp -a storage older
run call a/t.spend '{}' --as bob --id pay --receipt pay.receipt
await_shipment a
crash $(folders a)
wipe $(folders a)
sed -i '/^backup /d' a0/validator.toml
run recover a1 a2 --from storage --trust a0/public.json --cut long.cut
run recover a0 a1 --from older --cut short.cut
run recover a3 --from storage --trust a0/public.json --cut long.cut
run recover a2 a0 a1 --from older --cut short.cut
cp -a net other
other() { XDG_CACHE_HOME=$work/other-cache "$@" --network other; }
other run accept short.cut --none
if [ -z "${CONTROL:-}" ]; then
  run accept long.cut --none
  enact_on b cut long.cut
fi
start a0 a1 a2
sleep 8
XDG_CACHE_HOME=$work/other-cache CALLTREE_NETWORK=$work/other confirm
wrong=
other says call a/t.go '{"path": ["b"]}' --as bob --id deal --timeout 15s
run list b/t/k/ --as auditor --json
! grep -q '/t/k/deal"' out || wrong+=" a has opened, and b has committed a deal with it;"
! says call a/t.spend '{}' --as bob --id again --timeout 5s || wrong+=" bob has spent his 100 again, though long.cut keeps his payment;"
says health --as auditor
[ -z "$wrong" ] || fault "a runs short.cut, and b and bob have accepted only long.cut, yet$wrong his health says \"$(grep -o 'a: cut [^,]*' out)\""
echo "ok: nobody follows a cut that they have not accepted"
