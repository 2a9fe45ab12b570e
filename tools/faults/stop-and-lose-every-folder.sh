#!/usr/bin/env bash
# Under load, cash is stopped and all its folders are deleted. It must come back from its shipped log within WITHIN seconds, with no
# signatures and no new epoch, while the other ledgers run on. The audit then shows that no confirmed deal is lost.
# For 100 million records, give ACCOUNTS=25000000 WITHIN=1800.
source "$(dirname "$0")/load.inc"

make_workload --patience 0
start_network
await 1800 has_shipped "cash-$shipper" || give_up "cash has shipped no checkpoint"
start_load
sleep $((duration / 2))

must "$calltree" devnet stop cash all
began=$SECONDS
rm -rf net/validators/cash-v*/data
"$calltree" recover net/validators/cash-v* --from storage --trust "net/validators/cash-$shipper/public.json" >said 2>&1 ||
  fault "recover said: $(tail -n 5 said)"
rebuilt=$((SECONDS - began))
grep -E '^(Rebuilt|It began)' said
must "$calltree" devnet recover cash
"$calltree" read cash/bank/balance/inst01:0/USD --as auditor --timeout "${WITHIN:-120}s" >said 2>&1 || fault "cash is not back: $(cat said)"
took=$((SECONDS - began))

audit
((took <= ${WITHIN:-120})) || fault "cash took $took s to come back"
(($(metric cash-v0 epoch) == 0)) || fault "cash is in a new epoch"
"$calltree" health --as auditor --wait 2m >said 2>&1 || fault "health fails: $(tail -n 5 said)"
echo "ok: cash was rebuilt in $rebuilt s, and answered after $took s"
