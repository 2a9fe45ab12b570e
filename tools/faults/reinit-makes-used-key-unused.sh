#!/bin/bash
# Seven machines are lost, and their keys survive. Each operator sets up a new machine with `validator init`, puts the surviving
# keys in that folder, and starts it. Those are empty folders of used keys, so they must sign nothing.
# HSM=1: the program is a build of examples/hsm, the node keys are in SoftHSM, and `init --key` names them.
# CONTROL=1: the folders are put together by hand, with no `init`. Run it from the root of a checkout.
SEATS=${SEATS:-7}
source tools/faults/standalone.inc
if [ -n "$HSM" ]; then
  mkdir tokens; echo "directories.tokendir = $d/tokens" >softhsm2.conf
  export SOFTHSM2_CONF=$d/softhsm2.conf PKCS11_PIN=1234 PKCS11_MODULE=/usr/lib/softhsm/libsofthsm2.so
  softhsm2-util --init-token --free --label t --so-pin 5678 --pin 1234 >/dev/null || bad "no token"
  for v in $seats; do pkcs11-tool --module $PKCS11_MODULE --pin 1234 --keypairgen --key-type EC:edwards25519 --label $v &>/dev/null || bad "no key"; done
fi
init() { port=$((port + 3))
  q validator init $1 --name $1 --ledger bank --peer-address $host:$port --api-address $host:$((port + 1)) ${HSM:+--key $1}
  [ ! -f net/genesis.pb ] || cp net/genesis.pb $1; }
prepare; cp -a net other # The auditor's machine.
for v in $seats; do mkdir -p sealed/$v; cp -p $v/{node.key,bls.key,validator.toml} sealed/$v; done
launch; deposit 100
signal KILL $seats; rm -r $seats

port=28000
for v in $seats; do
  if [ -n "$CONTROL" ]; then cp -a sealed/$v $v; cp net/genesis.pb $v; continue; fi
  "$BIN" validator init $v --name $v --ledger bank --peer-address $host:$((port += 3)) --api-address $host:$((port + 1)) ${HSM:+--key $v} &>out ||
    ok "init refuses: $(tail -n 1 out)"
  cp -p net/genesis.pb sealed/$v/bls.key $v; [ -n "$HSM" ] || cp -p sealed/$v/node.key $v
done
start $seats
"$BIN" health --as auditor --network other --wait 30s &>out || ok "the ledger has not started: $(tail -n 2 out)"
fault "the ledger has begun again from its genesis, and health passes. A read of bob's confirmed 100 says:" \
  "$("$BIN" read bank/cash/bob --as auditor --network other 2>&1)"
