#!/usr/bin/env bash
# A private chain makes a block only when it has a transaction. It is restored to before a booked transfer. Its one node has all that there is,
# but its last block is older than the ledger's. The port must stop, and the audit must name the loss once there are blocks.
# CONTROL=1: it also makes empty blocks.
# It needs anvil, jq and curl. Run it from the root of a checkout.
source tools/faults/outside-common.inc
need anvil jq curl
behind anvil.log anvil --quiet --slots-in-an-epoch 0
await 30 '[ -n "$(rpc eth_chainId)" ]' || bad "anvil: $(tail -n 1 anvil.log)"
coin
for member in bank alice bob; do rpc anvil_setBalance "\"${address[$member]}\", \"0x56bc75e2d63100000\"" >/dev/null; done
up; deploy_chain_port || bad "port deploy: $(tail -n 2 err)"; open_chain_port
transfer --id first --booked >out 2>&1 || bad "the first transfer: $(<out)"
image=$(rpc evm_snapshot)
transfer --id second --booked >out 2>&1 || bad "the second transfer: $(<out)"
kill $connector; wait $connector; rpc evm_revert "$image" >/dev/null
rpc evm_setTime "$(date +%s)" >/dev/null
[ -z "${CONTROL:-}" ] || rpc evm_setIntervalMining 1 >/dev/null
behind connector.log "$C" port run a/tokens --evm env:NODE --chain-key bank.key --as bank
sleep 45
"$C" health --as auditor >health 2>&1; healthy=$?
"$C" status a second --as alice >status 2>&1; code=$?
((healthy && code)) || fault "45 s after the chain lost a booked transfer, health ends with $healthy, and status with $code"
rpc evm_setIntervalMining 1 >/dev/null; sleep 2
"$C" port audit a/tokens --evm env:NODE --as bank >audit 2>&1; audited=$?
tail -n 4 health; head -n 3 status; tail -n 3 audit connector.log
grep -q '^lost' audit || fault "45 s after the chain lost a booked transfer, health ends with $healthy, status with $code ($(grep Booked status))," \
  "and the audit with $audited: $(tail -n 1 audit)"
echo "ok: the audit names the lost order. Health ends with $healthy, and status with $code"
