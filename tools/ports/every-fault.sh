#!/usr/bin/env bash
# Runs every fault of a port under load, with two liars among seven witnesses, and checks the outside books. It takes about twenty
# minutes, and needs what `make test-outside` needs. Name some of its last five functions to run only those. FROM names the
# program of the release before, without which an upgrade is only a rolling restart and a switch of format.
cd "$(dirname "$0")/../.." || exit 2
work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT
make -s port/evm/solidity/node_modules && go build -o "$work" ./tools/ports || exit 2
PATH=$PWD/port/evm/solidity/node_modules/.bin:$PATH

common=upgrade,kill-connectors,rotate,grow,shrink,isolate-root,kill-ledger,replace-witnesses,rotate-all
load() { "$work/ports" load --witnesses 7 --liars 2 --rate 50 --accounts 200 --duration 12s ${FROM:+--from "$FROM"} "$@"; }
on_chain() { load --outside "$1" --depth 2 --faults $common,reorg,freeze-chain,pause-token,take-fee,burn-gas,call-back; }

postgres() { load --faults $common,crash-database; }
erc20() { on_chain erc20; }
vault() { on_chain vault; }
# Without liars, the other witnesses are a quorum when the carrier has died.
standby() { FROM= load --outside erc20 --liars 0 --share 50 --faults kill-carrier,dead-port; }
cuts() { tools/faults/database-port-after-cuts.sh && tools/faults/chain-port-after-cuts.sh; }

for name in ${*:-postgres erc20 vault standby cuts}; do
  if "$name"; then echo "ok: $name"; else echo "FAULT: $name" && status=1; fi
done
exit "${status:-0}"
