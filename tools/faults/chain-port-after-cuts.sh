#!/usr/bin/env bash
# A port on a chain loses its ledger's quorum under load, and later loses blocks that had a transfer and a withdrawal. Each time the
# chain must obey nothing until its authority's delay has passed, and the books must then reconcile. Each sale moves a dollar on the
# chain, and a euro in the vault. It needs anvil on the PATH.
SEATS=7
coin=$(cat "$(dirname "$0")/../../internal/testing/anvil/compiled/Coin.hex")
source "$(dirname "$0")/cuts.inc"

node=http://$host:27999
anvil --quiet --host "$host" --port 27999 --block-time 1 --slots-in-an-epoch 0 --auto-impersonate --prune-history 64 &
rpc() { curl -s --noproxy '*' --retry 30 --retry-connrefused --json "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"$1\",\"params\":[$2]}" "$node"; }
word() { printf '%64s' "${1#0x}" | tr ' ' 0; }
has() { echo $(($(rpc eth_call "{\"to\":\"${2:-$usd}\",\"data\":\"0x70a08231$(word "$1")\"}" | grep -o '0x[0-9a-f]*'))); }
eventually() {
  local until=$((SECONDS + 90))
  until "$@"; do
    ((SECONDS < until)) || fault "$* still fails: $(tail -n 5 out witness.log)"
    sleep 1
  done
}

# These are the addresses of the keys 1 to 4.
payer=0x7e5f4552091a69125d5dfcb7b8c2659029395bdf payee=0x2b5ad5c4795c026514f8317c7a215e218dccd6cf
carrier=0x6813eb9362372eef6200f3b1dbc3f819671cba69 authority=0x1eff47bc3a10a45d4b230b5d10e37751fe6aa718
key=0
for name in payer payee carrier authority; do
  word $((++key)) >$name.key
  rpc anvil_setBalance "\"${!name}\",\"0x1000000000000000000000\"" >/dev/null
done
issue() {
  token=$(rpc eth_sendTransactionSync "{\"from\":\"$payer\",\"data\":\"0x$coin\"}" | grep -o '"contractAddress":"[^"]*' | cut -d'"' -f4)
  rpc eth_sendTransactionSync "{\"from\":\"$payer\",\"to\":\"$token\",\"data\":\"0x40c10f19$(word $payer)$(word f4240)\"}" >/dev/null
  echo "$token"
}
usd=$(issue) eur=$(issue)

found cash title
step port deploy cash/tokens --evm "$node" --chain-key carrier.key --erc20 "USD=$usd" --erc20 "EUR=$eur" --authority $authority --delay 10s
place=$(grep -x '[0-9a-f]*' out)
cat >shop.star <<END
def sell(ctx):
    ctx.insert("sold/" + ctx.id, {})
    ctx.call("cash/tokens.transfer", {"token": "USD", "payer": "bob:payer", "payee": "bob:payee", "amount": 1})
    ctx.call("cash/tokens.pay", {"token": "EUR", "payer": "bob:payer", "payee": "bob:payee", "amount": 1})
method(sell, takes = {}, any_member = True)
END
decree contract shop --source shop.star
decree contract tokens --version 1
govern() {
  rm -rf proposals && mkdir proposals
  step propose "$1" cash tokens "${@:2}" --as auditor --out proposals/cash.proposal
  approve proposals
  step enact proposals
}
govern port --place "$place" --checks-certificates --patience 6s --witnesses auditor
"$calltree" port run cash/tokens --evm "$node" --as auditor --chain-key carrier.key >witness.log 2>&1 &
for name in payer payee; do
  step port link "$place" bob USD EUR --evm "$node" --chain-key $name.key
  step call cash/tokens.link "{\"account\": \"bob:$name\", \"address\": \"$(cat out)\", \"callers\": [\"title/shop\"]}" --as bob
done
vault() { step call "cash/tokens.$1" "{\"token\": \"USD\", \"account\": \"bob:payer\", \"amount\": $2}" --as bob --booked "${@:3}"; }
euros() { step call "cash/tokens.$1" "{\"token\": \"EUR\", \"account\": \"bob:$2\", \"amount\": $3}" --as bob --booked; }
vault deposit 1000
euros deposit payer 1000000
step call title/shop.sell {} --as bob

sells() { says call title/shop.sell {} --as bob --patience 1s --booked; }
audits() { says port audit cash/tokens --evm "$node" --as auditor; }
idle() { audits && grep -q '0 tries, 0 holds and 0 endings' out; }
change() {
  step port change "$place" --evm "$node" --chain-key authority.key "$@"
  says port change "$place" --evm "$node" --chain-key payee.key --enact && fault "the authority has acted before its delay"
  sells && fault "the port has taken a deal before its recovery"
  eventually says port change "$place" --evm "$node" --chain-key payee.key --enact
}
# balanced WITHOUT_TITLE IN_VAULT compares the token's balances with the titles.
balanced() {
  eventually sells
  eventually idle
  step list title/shop/sold/ --as auditor --json
  sold=$(grep -o /sold/ out | wc -l)
  local got="$(has $payer) $(has $payee) $(has "${place:16}")" want="$((1000000 - sold - $1 - $2)) $((sold + $1)) $2"
  [ "$got" = "$want" ] || fault "the payer, the payee and the port have $got, and should have $want"
}

seq -f '{"id":"s%g","method":"title/shop.sell","args":{}}' 100000 >sales.jsonl
"$calltree" batch $(named sales.jsonl title/bob) --as bob --parallel 100 --json --patience 2s >sales.log 2>&1 &
trader=$!
sleep 5
# Late in a block, the tries for the next one have been sent, so the ledger never hears that they are held.
block=$(rpc eth_blockNumber "")
while [ "$(rpc eth_blockNumber "")" = "$block" ]; do sleep 0.02; done
sleep 0.8
crash cash4 cash5 cash6
sleep 2
stop_trade
crash cash0 cash1 cash2 cash3
held=$(($(has "${place:16}") - 1000))
((held > 0)) || give_up "no hold was open when the quorum was lost"
for seat in 4 5 6; do new_validator n$seat cash; done
for v in cash0 cash1 cash2 cash3; do step validator backup $v $v.tar.gz; done
sources=$(printf -- '--from cash%d.tar.gz ' 0 1 2 3)
says recover cash0 $sources --cut first.cut --seat 4=n4/public.json --seat 5=n5/public.json --seat 6=n6/public.json
for v in cash1 cash2; do says recover $v $sources --cut first.cut; done
for v in cash3 cash0 cash1 cash2; do step recover $v $sources --cut first.cut; done
seated="cash0 cash1 cash2 cash3 n4 n5 n6"
reopen_cash() {
  start $seated
  step accept "$1" --none
  decree cut "$1"
  confirm
  change --follow cash
}
reopen_cash first.cut
balanced 0 1000

await_shipment cash
storage_fails
step call cash/tokens.transfer '{"token": "USD", "payer": "bob:payer", "payee": "bob:payee", "amount": 7}' --as bob --booked
vault withdraw 300 --receipt lost.receipt
crash $seated
wipe $seated
storage_returns
step recover $seated --receipts lost.receipt --cut second.cut
reopen_cash second.cut
audits && fault "the audit misses what the cut has lost"
grep -q 'come to 1000 USD, but the vault backs only 700' out || fault "the audit says: $(cat out)"
govern port-repair "$(grep -o -- '--lost=[0-9:]*' out)"
says call cash/tokens.pay '{"token": "USD", "payer": "bob:payer", "payee": "bob:payer", "amount": 1000}' --as bob --patience 1s
grep -q 'until its audit reconciles' out || fault "a payment from a vault that is short is answered: $(cat out)"
change --deposit USD:300:$payer
balanced 7 1000
vault withdraw 1000
balanced 7 0
euros withdraw payee "$sold"
euros withdraw payer $((1000000 - sold))
[ "$(has $payee "$eur") $(has "${place:16}" "$eur")" = "$sold 0" ] || fault "the vault's euros do not match $sold titles"
echo "ok: $sold titles match both tokens' balances after two cuts, the first of which met $held holds"
