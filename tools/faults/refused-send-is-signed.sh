#!/usr/bin/env bash
# A ledger orders a `send`, and is lost before its answer arrives. It comes back by a cut that keeps that block. The waiting client
# says "refused", which means that nothing changed. But the signed draft is in the inbox, where the other party sees it.
# CONTROL=1: the ledger only restarts. It needs nft, a network namespace of its own, and the built SDK in sdk/typescript.
sdk=$PWD/sdk/typescript CALLTREE=${1:-} SEATS=4
source "$(dirname "$0")/cuts.inc"
[ "$(ip -o link show up | wc -l)" = 1 ] || give_up "run it in a network namespace of its own"

found a
await_shipment a
for id in GO TS; do run prepare a/t.fund --signers bob,auditor --id $id --out $id.call; done
cat >send.mjs <<END
import { readFileSync } from "node:fs";
import { Client, Draft, loadSigner, Trust } from "$sdk/dist/src/index.js";
const [trust, bob] = [await Trust.load("net/genesis.pb"), await loadSigner("bob", "net/members/bob.key")];
const sending = new Client({ trust }).send(bob, Draft.parse(trust, readFileSync("TS.call")), { timeoutMs: 120000 });
console.log(await sending.then(() => "sent", (error) => error.kind + " " + error.code));
END

# The validators get the drafts while they cannot hear each other, and order them once clients cannot hear them.
block() { must nft "add table ip fault; flush table ip fault; add chain ip fault out { type filter hook output priority 0; }; $1"; }
block "add rule ip fault out ip daddr $host tcp dport { 28002, 28004, 28006, 28008 } drop;
  add rule ip fault out ip saddr $host tcp sport { 28002, 28004, 28006, 28008 } drop"
"$calltree" send GO.call --as bob --timeout 2m >go 2>&1 & go=$!
node send.mjs >typescript 2>&1 & typescript=$!
sleep 6
block "add rule ip fault out ip saddr $host tcp sport { 28003, 28005, 28007, 28009 } drop;
  add rule ip fault out ip daddr $host tcp dport { 28003, 28005, 28007, 28009 } drop"
sleep 20
crash $(folders a)
must nft delete table ip fault
if [ -z "${CONTROL:-}" ]; then
  wipe $(folders a)
  run recover $(folders a) --cut a.cut
fi
start $(folders a)
wait $go; code=$?
wait $typescript
echo "send exits with $code: $(head -n 1 go)"; echo "TypeScript: $(cat typescript)"
[ -n "${CONTROL:-}" ] || run accept a.cut --none && confirm
run health --as auditor --wait 90s

is_in_inbox() { run show $1.call; says inbox sign "$(awk '/^Fingerprint/ {print $2}' out)" --as auditor; grep -q 'committed\|other_cut' out; }
is_in_inbox GO && is_in_inbox TS || give_up "the drafts were not ordered: $(cat out)"
((code != 4)) && ! grep -q refused typescript ||
  fault "both drafts are in the inbox, though send exited with $code, and TypeScript said: $(cat typescript)"
echo "ok: neither send was called refused"
