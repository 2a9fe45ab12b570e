#!/usr/bin/env bash
# A ledger is recovered at new addresses, by a cut that seats the same keys there. A running TypeScript client accepts the cut, and
# goes on dialling the old addresses for ever. The gateway beside it goes on. It needs the built SDK in sdk/typescript.
# CONTROL=1: the addresses stay.
sdk=$PWD/sdk/typescript CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"
await() { for _ in $(seq $((5 * $1))); do grep -qs "$2" "$3" && return; sleep .2; done; false; }
[ -f "$sdk/dist/src/index.js" ] || give_up "build the SDK in sdk/typescript first"

found a b
await_shipment a
cat >app.mjs <<END
import { existsSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, loadSigner, Trust } from "$sdk/dist/src/index.js";
const [trust, bob] = [await Trust.load("net/genesis.pb"), await loadSigner("bob", "net/members/bob.key")];
const call = (client, id) =>
  client.call({ id, method: "a/t.go", args: { path: [] }, signers: [bob] }, { timeoutMs: 30000 })
    .then((outcome) => outcome.status, (error) => error.message).then((text) => console.log(id, text));
const client = new Client({ trust });
await call(client, "BEFORE");
while (!existsSync("open")) await sleep(200);
trust.accept(readFileSync("a.cut", "utf8"));
await call(client, "SAME-CLIENT");
await call(new Client({ trust }), "NEW-CLIENT");
END
timeout 300 node app.mjs >typescript 2>&1 &
"$calltree" gateway --as bob --listen 127.0.0.1:0 --token-file token >gateway.log 2>&1 &
await 40 'BEFORE committed' typescript && await 10 ^Gateway gateway.log || give_up "$(cat typescript gateway.log)"
through_gateway() {
  curl -sS -o /dev/null -w '%{http_code}' -H "Authorization: Bearer $(cat token)" "$(awk '/^Gateway/ {print $2}' gateway.log)/v1/calls" \
    --json "{\"id\": \"$1\", \"method\": \"a/t.go\", \"args\": {\"path\": []}}"
}
[ "$(through_gateway G1)" = 200 ] || give_up "the gateway made no call"

crash $(folders a)
wipe $(folders a)
moves=()
if [ -z "${CONTROL:-}" ]; then
  for v in $(folders a); do
    sed -i "s/$host:28/$host:29/" "$v/public.json" "$v/validator.toml"
    moves+=(--seat "${v#a}=$v/public.json")
  done
fi
run recover $(folders a) --cut a.cut "${moves[@]}"
cat out
start $(folders a)
reopen a.cut
touch open
await 90 NEW-CLIENT typescript || give_up "the program did not end: $(cat typescript)"
cat typescript
grep -q 'SAME-CLIENT committed' typescript ||
  fault "the client that accepted the cut cannot reach the ledger; the gateway answers $(through_gateway G2)"
echo "ok: the same client goes on"
