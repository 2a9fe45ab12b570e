#!/usr/bin/env bash
# Whoever drafts a cut gives every seat a public file with the same node key, but with a BLS key of its own. The other operators
# are shown no change of any seat, and sign. It needs the SDK's node_modules, for BLS.
# CONTROL=1: a seat goes to a newcomer with another node key, which is shown.
sdk=$PWD/sdk/typescript CALLTREE=${1:-} SEATS=${SEATS:-7}
source "$(dirname "$0")/cuts.inc"

found a
await_shipment a
crash $(folders a)
wipe $(folders a)
cat >swap.mjs <<END
import { readFileSync, writeFileSync } from "node:fs";
import { bls12_381 } from "$sdk/node_modules/@noble/curves/bls12-381.js";
const bls = bls12_381.shortSignatures;
for (const name of process.argv.slice(2)) {
  const file = JSON.parse(readFileSync(name + "/public.json")), { secretKey, publicKey } = bls.keygen();
  const key = Buffer.from(publicKey.toBytes());
  const possessed = bls.hash(Buffer.concat([key, Buffer.from(file.nodeKey, "base64")]), "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
  file.blsKey = key.toString("base64");
  file.blsPossession = Buffer.from(bls.sign(possessed, secretKey).toBytes()).toString("base64");
  writeFileSync(name + ".json", JSON.stringify(file));
}
END
if [ -z "${CONTROL:-}" ]; then
  must node swap.mjs $(folders a)
  moves=$(for v in $(folders a); do echo "--seat ${v#a}=$v.json"; done)
else
  new_validator newcomer a
  moves="--seat $((seats - 1))=newcomer/public.json"
fi
says recover a0 --cut a.cut $moves
[ -f a.cut ] || { grep -q 'another BLS key' out && echo "ok: no such cut is drafted" && exit 0; give_up "$(tail -n 2 out)"; }
for seat in $(seq 1 $((seats / 2))); do "$calltree" recover "a$seat" --from "$work/storage" --trust a0/public.json --cut a.cut; done >shown 2>&1
says accept a.cut --none || { cat shown; echo "ok: the operators have not signed"; exit 0; }
cat out >>shown
tail -n 12 shown
grep -q '^Seat [0-9]' shown || fault "a majority has signed a cut that replaces all $seats BLS keys, and no signer was shown any change of a seat"
echo "ok: the signers were shown the change"
