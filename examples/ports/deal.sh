#!/usr/bin/env bash
# Moves a title against a token on a chain and a row in PostgreSQL, and then rolls such a deal back. `make example-ports` runs it.
#
# It needs calltree, psql and curl on the PATH. DATABASE is an empty database, NODE is a chain's node, and TOKEN is an ERC-20 of which
# alice has 1000. The folder KEYS has alice.key, bob.key and bank.key, each with some ether.
set -euo pipefail
here=$(realpath "$(dirname "$0")") work=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$work"' EXIT
cd "$work"
export CALLTREE_NETWORK=$work/net XDG_CACHE_HOME=$work/cache

# govern CHANGE... has a devnet's validators approve a change, as its operators would.
govern() {
  calltree propose "$@" --out change.proposal
  calltree devnet approve change.proposal
  calltree enact change.proposal
  rm change.proposal
} >/dev/null

tokens_of() {
  local call="{\"to\": \"$TOKEN\", \"data\": \"0x70a08231000000000000000000000000${1#0x}\"}"
  echo $(($(curl -s --noproxy '*' "$NODE" -H 'content-type: application/json' \
    -d "{\"jsonrpc\": \"2.0\", \"id\": 1, \"method\": \"eth_call\", \"params\": [$call, \"latest\"]}" | grep -o '0x[0-9a-f]*')))
}

show() {
  calltree list title/registry/cargo/ 2>/dev/null
  for member in alice bob; do
    echo "$member has $(tokens_of "${address[$member]}") tokens on the chain," \
      "and $(psql "$DATABASE" -XAtc "select balance - outgoing from accounts where name = '$member'") cents in the bank."
  done
}

echo "1. Two ledgers start: title and cash."
calltree devnet --dir net --ledgers title,cash --members alice,bob,bank --seats 4 --direct >devnet.log &
until grep -qs 'are ready' devnet.log; do kill -0 $!; sleep 0.2; done
calltree devnet deploy title "$here/registry.star"

printf '\n2. The bank opens a port to its database.\n'
psql "$DATABASE" -Xq -v ON_ERROR_STOP=1 -f "$here/bank.sql" -c "insert into accounts values ('alice', 'alice', 5000), ('bob', 'bob', 0)"
place=$(calltree port deploy cash/core --postgres env:DATABASE)
govern port cash core --place "$place" --witnesses bank --callers title/registry --patience 20s
calltree port run cash/core --postgres env:DATABASE --as bank >/dev/null &

printf '\n3. It opens another to the chain, and alice and bob link their addresses.\n'
authority=0x00000000000000000000000000000000000000aa
place=$(calltree port deploy cash/tokens --evm env:NODE --chain-key "$KEYS/bank.key" --erc20 "COIN=$TOKEN" --authority $authority)
govern contract cash tokens
govern port cash tokens --place "$place" --witnesses bank --checks-certificates --patience 20s
calltree port run cash/tokens --evm env:NODE --chain-key "$KEYS/bank.key" --as bank >/dev/null &
declare -A address
for member in alice bob; do
  address[$member]=$(calltree port link "$place" $member COIN --evm env:NODE --chain-key "$KEYS/$member.key")
  calltree call cash/tokens.link --as $member --deadline 30s \
    "{\"account\": \"$member\", \"address\": \"${address[$member]}\", \"callers\": [\"title/registry\"]}" >/dev/null
done

printf '\n4. bob owns two cargoes.\n'
calltree call title/registry.issue '{"cargo": "coffee"}' --as bob >/dev/null
calltree call title/registry.issue '{"cargo": "ivory", "embargoed": true}' --as bob >/dev/null
show

printf '\n5. alice buys the coffee for 300 tokens and 2000 cents.\n'
calltree call title/registry.sell '{"cargo": "coffee", "tokens": 300, "cents": 2000}' --as alice,bob --deadline 30s --booked
show

printf '\n6. The sale of the ivory fails after both payments are held, and both are rolled back.\n'
calltree call title/registry.sell '{"cargo": "ivory", "tokens": 300, "cents": 2000}' --as alice,bob --deadline 30s || [ $? = 3 ]
for port in 'cash/core --postgres env:DATABASE' 'cash/tokens --evm env:NODE'; do
  for _ in {1..300}; do
    calltree port audit $port --as bank >audit
    grep -q 'and 0 holds\.' audit && break
    sleep 0.2
  done
  tail -n 1 audit
done
show
