#!/usr/bin/env bash
# A member behind a link of 2 Mbit/s must be able to read a few MB of history, by every interface.
# It slows the loopback, so it runs only in a network of its own, which needs root.
[[ -n ${INSIDE:-} ]] || INSIDE=1 exec unshare --net bash "$0" "$@"
source "$(dirname "$0")/bank.inc"

ip link set lo mtu 1500 up || give_up "no loopback"
up --ledgers a --members x --direct
bank a
{ echo id,payee,amount; seq -f INV-%g,alice,1 30000; } >payments.csv
must pay payments.csv 30000 30000
gateway x
if [[ -z ${CONTROL:-} ]]; then # Only what validators send from their clients' ports is slowed.
  must tc qdisc add dev lo root handle 1: htb
  must tc class add dev lo parent 1: classid 1:1 htb rate "${RATE:-2mbit}"
  must tc qdisc add dev lo parent 1:1 pfifo limit 100
  for port in $(grep -h '^api_' net/validators/*/validator.toml | grep -o ':[0-9]*' | tr -d : | sort -u); do
    must tc filter add dev lo parent 1: protocol ip u32 match ip sport "$port" 0xffff flowid 1:1
  done
fi
must "$calltree" call a/bank.pay '{"payee":"bob","amount":1}' --as x
must "$calltree" statement a/bank/alice --as auditor
cat >read.mjs <<END
import { Client, loadSigner, Trust } from "$root/sdk/typescript/dist/src/index.js";
const client = new Client({ trust: await Trust.load("net/genesis.pb") });
const x = await loadSigner("x", "net/members/x.key");
for await (const entry of client.history(x, "a", { follow: process.argv[2] === "follow" })) {
  console.log(entry.next);
  break;
}
END
first_entry() {
  timeout 40 "$@" 2>err | head -n 1 | grep -q . || fault "$* gave no entry: $(tail -n 1 err)"
  sleep 3
}
first_entry "$calltree" events a --as x
first_entry "$calltree" events a --as x --follow
first_entry curl -fsS --noproxy '*' -H "Authorization: Bearer $(cat token)" "$url/v1/events?ledger=a&limit=1&timeout_ms=60000"
first_entry node read.mjs
first_entry node read.mjs follow
echo "Every interface gave an entry."
