#!/usr/bin/env bash
# A member is 300 ms, there and back, from a healthy ledger that takes 20 calls a second. Its followers must keep up.
# CONTROL=1: no delay. ROUND_TRIP is in ms. It needs the built SDK in sdk/typescript. A second argument is another release's command.
sdk=${SDK:-$PWD/sdk/typescript} CALLTREE=${1:-}
source "$(dirname "$0")/cuts.inc"

# The validators listen 1,000 ports above their clients' addresses, behind a proxy that delays once the file "delay" is there.
cat >proxy.mjs <<END
import { existsSync } from "node:fs";
import { connect, createServer } from "node:net";
let ms = 0;
setInterval(() => existsSync("delay") && (ms = ${ROUND_TRIP:-300} / 2), 100);
const pass = (from, to) =>
  from.on("data", (bytes) => setTimeout(() => to.write(bytes), ms)).on("close", () => setTimeout(() => to.end(), ms)).on("error", () => {});
for (let seat = 0, port = 28003; seat < $seats; seat++, port += 2) {
  createServer({ noDelay: true }, (near) => {
    const far = connect({ host: "$host", port: port + 1000, noDelay: true });
    pass(near, far);
    pass(far, near);
  }).listen(port, "$host");
}
END
node proxy.mjs &
eval "plain_$(declare -f start)"
start() { sed -i "/^api_listen/s/:28/:29/" "$1/validator.toml" && plain_start "$1"; }
found a
[ -n "${CONTROL:-}" ] || touch delay

cat >follow.mjs <<END
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, loadSigner, Trust } from "$sdk/dist/src/index.js";
const [client, bob] = [new Client({ trust: await Trust.load("net/genesis.pb") }), await loadSigner("bob", "net/members/bob.key")];
if (process.argv[2] === "follow") for await (const entry of client.history(bob, "a", { follow: true })) console.log(entry.outcome?.id);
const events = ["events", "a", "--as", "bob", "--follow", "--json"];
const commands = { Go: ["$calltree", events], TypeScript: ["node", ["follow.mjs", "follow"]], ${2:+other: [\"$2\", events]} };
const [sentAt, calls] = [[], ${CALLS:-800}];
const followers = Object.entries(commands).map(([name, command]) => {
  const [child, lags] = [spawn(...command, { stdio: ["ignore", "pipe", "inherit"] }), []];
  createInterface(child.stdout).on("line", (line) => {
    const n = /call-(\d+)/.exec(line)?.[1];
    if (n) lags[n] = Date.now() - sentAt[n];
  });
  return { name, child, lags };
});
const sent = [];
for (let n = 0; n < calls; n++, await sleep(50)) {
  sentAt[n] = Date.now();
  sent.push(client.call({ signers: [bob], id: "call-" + n, method: "a/t.go", args: { path: [] } }));
}
await Promise.all(sent).catch((error) => console.log("a call failed:", error.message));
for (let i = 0; i < 600 && followers.some(({ lags }) => lags.length < calls); i++) await sleep(100);
for (const { name, child, lags } of followers) {
  child.kill();
  const eighths = [1, 2, 3, 4, 5, 6, 7, 8].map((n) => lags[(n * calls) / 8 - 1] ?? Infinity);
  console.log(eighths[7] > 5000 ? "BEHIND" : "level", name, "lagged by", eighths.join(", "), "ms");
}
process.exit(0);
END
must timeout 200 node follow.mjs
cat out
! grep -q "a call failed" out || give_up "$(cat out)"
! grep -q BEHIND out || fault "a follower of a healthy ledger falls ever further behind"
echo "ok: the followers kept up"
