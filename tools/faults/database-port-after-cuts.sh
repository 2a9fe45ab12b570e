#!/usr/bin/env bash
# Titles on b are paid for in PostgreSQL, through a port on a. Under load, a loses three validators with their keys, and a cut replaces
# its quorum. The port must resume by itself, with every balance right. Then a loses its latest blocks. The port must stay stopped
# until governance has repaired what the audit names. It needs PostgreSQL's programs on the PATH.
SEATS=7 bank=$PWD/examples/ports/bank.sql
source "$(dirname "$0")/cuts.inc"
source "$checkout/tools/postgres.inc"
new_database "$work"
export DATABASE=postgres://

audit() { says port audit a/core --postgres env:DATABASE --as auditor --json; }
await() { # TEXT
  local until=$((SECONDS + 90))
  until audit; grep -q "$1" out; do
    ((SECONDS < until)) || fault "the audit never says $1, but: $(head -c 600 out)"
    sleep 0.5
  done
}
sell() { # NAME, in the background. Each sale moves one cent.
  seq 100000 | sed "s|.*|{\"id\":\"$1&\",\"method\":\"b/shop.sell\",\"args\":{}}|" >"$1.jsonl"
  "$calltree" batch $(named "$1.jsonl" b/bob) --as bob --parallel 32 --json --patience 2s >"$1.outcomes" 2>"$1.log" &
  trader=$!
  await_payments
}
paid() { sql -c "select balance from accounts where name = 'seller'"; }
await_payments() {
  local wanted=$(($(paid) + 100)) until=$((SECONDS + 60))
  until (($(paid) >= wanted)); do
    ((SECONDS < until)) || fault "payments do not go through: $(tail -n 2 connector.log)"
    sleep 0.1
  done
}
settled() {
  await '"reconciles":true,"stopped":false.*"held":0,'
  step list b/shop/k/ --as auditor
  grep -o '/shop/k/[a-z0-9]*' out | cut -d/ -f4 | sort >titles
  sql -c "select terms->>'id' from calltree_holds where state = 'confirmed'" | sort | comm -23 titles - >unpaid
  titles=$(wc -l <titles) unpaid=$(wc -l <unpaid)
  (($(paid) == titles - unpaid)) || fault "$titles titles have moved, $unpaid with no confirm, and $(paid) were paid for"
  for id in $(<unpaid); do
    says status b "$id" --as bob
    (($? == 8)) || fault "$id is not paid for, and is not named as split: $(head -n 2 out)"
  done
}
enact() { rm -rf proposals && mkdir proposals && step propose "$@" --as auditor --out proposals/a.proposal && approve proposals && step enact proposals; }

found a b
cat >shop.star <<'END'
def sell(ctx):
    ctx.insert("k/" + ctx.id, {})
    ctx.call("a/core.pay", {"from": "bob", "to": "seller", "amount": 1})
method(sell, takes = {}, any_member = True)
END
decree contract shop --source shop.star
must sql -f "$bank" -c "insert into accounts values ('bob', 'bob', 1000000), ('seller', 'nobody', 0)"
run port deploy a/core --postgres env:DATABASE
enact port a core --place "$(head -n 1 out)" --witnesses bob --callers b/shop
"$calltree" port run a/core --postgres env:DATABASE --as bob >connector.log 2>&1 &

sell first
crash $(folders a)
stop_trade
for seat in 4 5 6; do new_validator n$seat a; done
for v in a0 a1 a2 a3; do step validator backup $v $v.tar.gz; done
sources=$(printf -- '--from a%d.tar.gz ' 0 1 2 3) seated=(a0 a1 a2 a3 n4 n5 n6)
says recover a0 $sources --cut a.cut --seat 4=n4/public.json --seat 5=n5/public.json --seat 6=n6/public.json
for v in a1 a2; do says recover $v $sources --cut a.cut; done
for v in a3 a0 a1 a2; do step recover $v $sources --cut a.cut; done
start "${seated[@]}"
reopen a.cut
settled
((unpaid == 0)) || fault "a cut that lost nothing has split $unpaid deals"
echo "ok: after a's quorum was replaced, the port resumed, and all $titles titles are paid for"

await_shipment a
sell second
storage_fails
await_payments
crash "${seated[@]}"
stop_trade
wipe "${seated[@]}"
storage_returns
step recover "${seated[@]}" --cut lossy.cut
start "${seated[@]}"
step accept lossy.cut --none
decree cut lossy.cut
confirm
await '"reconciles":false,"stopped":true'
sleep 25 # The connector learns of the cut, and has several audits in which to resume the port wrongly.
await '"reconciles":false,"stopped":true'
head -n 1 out >audit.json
says call b/shop.sell --as bob --patience 1s && fault "the stopped port has taken a deal"
says health --as auditor && fault "health passes while the port is stopped"

repairs=(--lost "$(grep -o '"lost":"[^"]*' audit.json | cut -d'"' -f4)") orphans=0
for id in $(grep -o '"kind":"[a-z]*","text":"[^"]*","id":"[0-9a-f]*' audit.json | cut -d'"' -f12); do
  says read "b/shop/k/$(sql -c "select terms->>'id' from calltree_holds where id = '$id'")" --as auditor
  grep -q '{}' out && repairs+=(--confirm "$id") || repairs+=(--cancel "$id")
  orphans=$((orphans + 1))
done
enact port-repair a core "${repairs[@]}"
settled
step call b/shop.sell --as bob --booked
echo "ok: after a lost blocks, the audit named $orphans holds, and the port resumed once repaired. Of $titles titles, $unpaid are unpaid, and named as split"
