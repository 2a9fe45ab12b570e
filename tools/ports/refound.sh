#!/usr/bin/env bash
# Founds a consortium with a database and a chain, strands two deals there, and founds it again from its exports.
# It listens on fixed ports from 21000, so give it a network of its own. With calltree and anvil on the PATH:
#
#   go run ./tools/ports sandbox tools/ports/refound.sh
set -euo pipefail
examples=$PWD/examples/ports work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
declare -A pids address

await() {
  for _ in {1..300}; do eval "$1" >"$work/last" 2>&1 && return; sleep 0.2; done
  echo "This never held: $1"; cat "$work/last"; exit 1
}

govern() {
  calltree propose "$@" --out change.proposal
  for seat in 0 1 2; do calltree approve change.proposal --validator "$2$seat"; done
  calltree enact change.proposal
  rm change.proposal
} >/dev/null

# found FOLDER starts two ledgers, on the exports if there are any.
found() {
  mkdir "$work/$1" && cd "$work/$1"
  export CALLTREE_NETWORK=$PWD/net
  for member in alice bob bank auditor; do calltree member init $member net; cp net/members/$member.json .; done
  printf 'name = "%s"\nmembers = ["alice.json", "bob.json", "bank.json"]\nauditors = ["auditor.json"]\n' "$1" >plan.toml
  local port=21000 state
  for ledger in title cash; do
    state=$(ls "$work/$ledger.jsonl" 2>/dev/null || true)
    for seat in "$ledger"{0..3}; do
      calltree validator init $seat --name $seat --ledger $ledger ${state:+--state "$state"} \
        --peer-address 127.0.0.1:$((port++)) --api-address 127.0.0.1:$((port++))
    done
    printf '[[ledger]]\nname = "%s"\nlater_contracts = ["registry", "tokens"]\nvalidators = [%s]\n%s\n' \
      $ledger "$(printf '"%s/public.json",' "$ledger"{0..3})" "${state:+state = \"$state\"}" >>plan.toml
  done
  calltree genesis assemble plan.toml net/genesis.pb
  for seat in {title,cash}{0..3}; do
    cp net/genesis.pb $seat
    calltree validator $seat >$seat.log 2>&1 &
    pids[$seat]=$!
  done
  await "calltree events title --as auditor && calltree events cash --as auditor" >&2
  govern contract title registry --source "$examples/registry.star"
  govern contract cash tokens --version 1
} >/dev/null

connect() {
  calltree port run "cash/$1" "${@:2}" --as bank >>"$work/connectors.log" 2>&1 &
  pids[$1]=$!
}
connect_core() { connect core --postgres env:DATABASE; }
connect_tokens() { connect tokens --evm env:NODE --chain-key "$KEYS/bank.key"; }
stop() { for name; do kill "${pids[$name]}"; done; for name; do wait "${pids[$name]}" || true; done; }
sql() { psql "$DATABASE" -XAtq -v ON_ERROR_STOP=1 "$@"; }
sell() { calltree call title/registry.sell "{\"cargo\": \"$1\", \"tokens\": 100, \"cents\": 1000}" --as alice,bob --id "$1" --deadline 60s "${@:2}"; }
ports() { (calltree health || true) | grep -E "^cash/$1"; }

found old
sql -f "$examples/bank.sql" -c "insert into accounts values ('alice', 'alice', 5000), ('bob', 'bob', 0)"
govern port cash core --place "$(calltree port deploy cash/core --postgres env:DATABASE)" --witnesses bank --callers title/registry --patience 30s
deploy() { calltree port deploy cash/tokens --evm env:NODE --chain-key "$KEYS/bank.key" --erc20 "COIN=$TOKEN" --delay 1s --authority "$1"; }
# The first deployment serves only to learn bob's address.
place=$(deploy "$(calltree port link "$(deploy "$TOKEN")" bob COIN --evm env:NODE --chain-key "$KEYS/bob.key")")
govern port cash tokens --place "$place" --witnesses bank --checks-certificates --patience 30s
connect_core
connect_tokens
for member in alice bob; do
  address[$member]=$(calltree port link "$place" $member COIN --evm env:NODE --chain-key "$KEYS/$member.key")
  calltree call cash/tokens.link --as $member --deadline 60s \
    "{\"account\": \"$member\", \"address\": \"${address[$member]}\", \"callers\": [\"title/registry\"]}" >/dev/null
done
for cargo in booked owed undecided later; do calltree call title/registry.issue "{\"cargo\": \"$cargo\"}" --as bob >/dev/null; done
calltree call cash/tokens.deposit '{"token": "COIN", "account": "alice", "amount": 50}' --as alice --deadline 60s --booked
sell booked --booked

echo "One deal commits while the database cannot confirm it. Another is held on the chain, and stays undecided."
sql -c "alter table accounts add constraint frozen check (name <> 'bob' or balance = 1000)"
sell owed
stop core
sql -c "alter table accounts drop constraint frozen"
sell undecided >/dev/null 2>&1 &
await "ports 'tokens +open +0 +1 +0'"
stop tokens {title,cash}{0..3}
for ledger in title cash; do
  for seat in "$ledger"{0,1}; do
    calltree validator backup $seat $seat.tar.gz >/dev/null
    calltree validator verify-backup $seat $seat.tar.gz --export $seat.jsonl
  done
  cmp "$ledger"{0,1}.jsonl
  mv ${ledger}0.jsonl "$work/$ledger.jsonl"
done

found new
ports "core +stopped"
connect_core
connect_tokens
calltree port change "$place" --evm env:NODE --chain-key "$KEYS/bob.key" --follow cash
await "calltree port change $place --evm env:NODE --chain-key $KEYS/bob.key --enact"
await "ports 'core +open +0 +0 +0 +0 +2'"
calltree port audit cash/tokens --evm env:NODE --as bank | tee audit || true
ports "tokens +stopped"
govern port-repair cash tokens --cancel "$(sed -n 's/^split \([0-9a-f]*\): its deal was undecided.*/\1/p' audit)"
await "ports 'tokens +open +0 +0 +0 +0'"
sell later --booked
calltree call cash/tokens.withdraw '{"token": "COIN", "account": "alice", "amount": 50}' --as alice --deadline 60s --booked
calltree port audit cash/core --postgres env:DATABASE --as bank
calltree port audit cash/tokens --evm env:NODE --as bank
[ "$(sql -c "select sum(balance) filter (where name = 'bob'), sum(outgoing) from accounts")" = "3000|0" ]
echo "The new ledger has ended the old one's orders, and its ports carry deals."
