#!/usr/bin/env bash
# While a's shipping is down, a and b expel c. Ledger a loses its folders, and goes on by the runbook's cut. No step says to repeat the
# expulsion, `health` passes, and c writes on a again, although b still has it expelled. CONTROL=1: the backup has the expulsion.
SEATS=${SEATS:-4}
source "$(dirname "$0")/operators.inc"
found a b c
expel() { enact_on a expel c; enact_on b expel c; }
[ -z "${CONTROL:-}" ] || expel
await_shipment a
storage_fails
[ -n "${CONTROL:-}" ] || expel
says call c/t.go '{"path": ["a"]}' --as bob --id before --timeout 4s && give_up "c can call a after its expulsion"
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
cp out told
start $(folders a)
run accept a.cut --none
cat out >>told
decree cut a.cut && confirm
cat out >>told
cat told
show health --as auditor --wait 20s; healthy=$?
cp out health
run call a/t.go '{"path": ["b"]}' --as bob
says call c/t.go '{"path": ["a"]}' --as bob --id deal --timeout 15s
has_deal a || { echo "ok: c is still expelled"; exit 0; }
((healthy == 0)) || { echo "ok: health fails"; exit 0; }
grep -qiE 'expel|expulsion|(repeat|lost).*proposals' told && { echo "ok: the operators are told to repeat it"; exit 0; }
fault "c, which both other ledgers had expelled, has written on a after a's cut, and health passes"
