#!/usr/bin/env bash
# Followers in Go and TypeScript take an entry that a cut then loses. Each must end with an error, whether it runs on or is paused
# until the ledger has passed its old height. It needs the built SDK in sdk/typescript or in $SDK. CONTROL=1 pauses none.
# BEFORE and AFTER are how many seconds of idle blocks are lost around the entry.
sdk=${SDK:-$PWD/sdk/typescript} CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"
[ -f "$sdk/dist/src/index.js" ] || give_up "build the SDK in sdk/typescript first"
await() { for _ in $(seq $((5 * $1))); do grep -qs "$2" "$3" && return; sleep .2; done; false; }

found a b
await_shipment a
storage_fails
cat >app.mjs <<END
import { existsSync, readFileSync } from "node:fs";
import { Client, loadSigner, Trust } from "$sdk/dist/src/index.js";
const [trust, bob] = [await Trust.load("net/genesis.pb"), await loadSigner("bob", "net/members/bob.key")];
if (process.argv[2]) setInterval(() => existsSync("recovered") && trust.accept(readFileSync("the.cut", "utf8")), 50).unref();
try {
  for await (const entry of new Client({ trust }).history(bob, "a", { follow: true })) console.log(entry);
} catch (error) {
  console.log(error.code, error.message);
}
END
for name in runs paused; do
  "$calltree" events a --as bob --follow >go.$name 2>&1 &
  paused=($!)
  node app.mjs >ts.$name 2>&1 &
  paused+=($!)
done
node app.mjs accepts >ts.accepts 2>&1 & # It accepts the cut before it meets it.
sleep "${BEFORE:-0}"
run call a/t.go '{"path": []}' --as bob --id LOST
for follower in {go,ts}.*; do await 30 LOST "$follower" || give_up "$follower did not take the entry: $(tail -n 3 "$follower")"; done
[ -n "${CONTROL:-}" ] || kill -STOP "${paused[@]}"
sleep "${AFTER:-0}"

crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut the.cut
touch recovered
start $(folders a)
reopen the.cut
reopened=$SECONDS
hears() {
  for follower; do
    await 60 'foreign_cursor\|unaccepted_cut' "$follower" || fault "$follower still holds the lost entry: $(tail -n 2 "$follower")"
    echo "$follower after $((SECONDS - reopened)) s: $(grep -o 'foreign_cursor\|unaccepted_cut' "$follower" | head -n 1)"
  done
}
hears {go,ts}.runs ts.accepts
for _ in {1..40}; do run call a/t.go '{"path": []}' --as bob; done
kill -CONT "${paused[@]}" 2>/dev/null
hears {go,ts}.paused
echo "ok: every follower has heard of the loss"
