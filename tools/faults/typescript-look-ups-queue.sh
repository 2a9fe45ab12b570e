#!/usr/bin/env bash
# The first of two name servers is down, so each look-up takes 5 s. Every command works. But Node looks up only two names at a time, so
# TypeScript's `history` fails, and a program that follows one ledger cannot reach another. Both servers are mocks, on a loopback of
# its own. It needs root, and the built SDK in sdk/typescript or in $SDK. CONTROL=1 keeps both servers up.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --mount --net bash "$0" "$@"
sdk=${SDK:-$PWD/sdk/typescript} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
[ -f "$sdk/dist/src/index.js" ] || give_up "build the SDK in sdk/typescript first"
must ip link set lo up
cat >dns.py <<'END'
import os, select, socket
servers = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in "ab"]
for last, s in zip((53, 54), servers):
    s.bind(("127.0.0.%d" % last, 53))
while True:
    for s in select.select(servers, [], [])[0]:
        asked, asker = s.recvfrom(512)
        if s is servers[0] and os.path.exists("dead"):
            continue
        question = asked[12:asked.index(0, 12) + 5]
        answer = bytes.fromhex("c00c000100010000003c00047f000001") if question[-3] == 1 else b""
        s.sendto(asked[:2] + bytes([0x85, 0x80, 0, 1, 0, bool(answer), 0, 0, 0, 0]) + question + answer, asker)
END
python3 dns.py &
printf 'nameserver 127.0.0.53\nnameserver 127.0.0.54\n' >resolv.conf
must mount --bind resolv.conf /etc/resolv.conf
for _ in {1..100}; do getent hosts x.bank.test >/dev/null && break || sleep 0.1; done
new_validator() {
  port=$((port + 2))
  run validator init "$1" --name "$1" --ledger "$2" --peer-address "$1.bank.test:$port" --api-address "$1.bank.test:$((port + 1))"
  sed -i -E "s/^(peer|api)_listen = '[^']*:/\1_listen = '127.0.0.1:/" "$1/validator.toml"
  [ ! -f net/genesis.pb ] || cp net/genesis.pb "$1"
}

found a b
run call a/t.fund --as bob
cat >app.mjs <<END
import { setTimeout as sleep } from "node:timers/promises";
import { Client, loadSigner, Trust } from "$sdk/dist/src/index.js";
const [trust, bob] = [await Trust.load("net/genesis.pb"), await loadSigner("bob", "net/members/bob.key")];
const client = new Client({ trust });
const read = async (follow) => { for await (const _ of client.history(bob, "a", { follow })); };
const uses = {
  history: () => read(false),
  async call() {
    read(true).catch(() => {});
    await sleep(7000);
    await client.call({ method: "b/t.fund", args: {}, signers: [bob] }, { timeoutMs: 30000 });
  },
};
console.log(process.argv[2], await uses[process.argv[2]]().then(() => "works", (error) => "fails: " + error.message));
process.kill(process.pid); // An exit would wait for the look-ups.
END
[ -n "${CONTROL:-}" ] || touch dead
{
  timeout 100 node app.mjs history >history &
  reader=$!
  timeout 100 node app.mjs call >call &
  run events a --as bob
  wait $reader $!
} 2>/dev/null
cat history call
grep -q works history && grep -q works call || fault "TypeScript fails where the command works"
echo "ok: TypeScript reads and calls"
