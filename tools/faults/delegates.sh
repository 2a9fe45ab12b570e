#!/usr/bin/env bash
# Delegates are added and revoked under load: beside two liars, during a rotation, and while a validator catches up from nothing.
# No call of a revoked key may commit above the block of its revocation, and no validator may go on serving it.
source "$(dirname "$0")/bank.inc"
must env -C "$root" go build -o "$work/calltree-liar" ./cmd/calltree-liar
up --ledgers a --members x
bank a

step() { "$calltree" "$@" >out 2>&1 || fault "$* said: $(tail -n 3 out)"; }
heights() { grep -o '"height":[0-9]*' | cut -d: -f2 | sort -n; }

# shift_of NAME COMMAND... has a new delegate pay and follow the history, and revokes it while the command runs.
shift_of() {
  step delegate add "$1" --as x --method a/bank.pay --read a/bank/ --expires 1h
  seq -f "{\"id\":\"$1-%g\",\"method\":\"a/bank.pay\",\"args\":{\"payee\":\"$1\",\"amount\":1}}" 100000 >calls.jsonl
  "$calltree" batch $(named calls.jsonl a/x) --as "x/$1" --parallel 16 --json >paid 2>batch.log &
  local payer=$!
  timeout 100 "$calltree" events a --as "x/$1" --follow --json >followed 2>follow.log &
  local follower=$!
  until grep -qs "$1-" followed; do
    { kill -0 $payer && kill -0 $follower; } 2>/dev/null || fault "$1 could not work: $(tail -n 8 batch.log follow.log)"
    sleep 0.2
  done
  "${@:2}" >meanwhile 2>&1 &
  local meanwhile=$!
  sleep 1
  step delegate revoke "$1" --as x --json
  local revoked=$(heights <out)
  wait $meanwhile || give_up "${*:2} said: $(tail -n 2 meanwhile)"
  wait $follower
  grep -q unauthorized follow.log || fault "the stream of $1 did not end: $(tail -n 2 follow.log)"
  kill $payer 2>/dev/null
  step events a --as x --json
  grep "\"name\":\"$1\"" out | grep '"outcome":"committed"' >commits
  (($(heights <commits | tail -n 1) <= revoked)) || fault "$1 committed after block $revoked"
  (($(heights <followed | tail -n 1) <= revoked)) || fault "$1 was shown history after block $revoked"
  [ "$(balance "$1")" = "$(wc -l <commits)" ] || fault "the receipts that name $1 do not add up to its payments"
  "$calltree" read a/bank/alice --as "x/$1" >out 2>&1 && fault "$1 can still read"
  echo "ok: $1 made $(wc -l <commits) payments, and none after block $revoked"
}

shift_of rotated "$calltree" devnet rotate a leader
step delegate add stays --as x --method a/bank.fund --expires 1h
step devnet wipe a 1
shift_of behind "$calltree" devnet recover a
step health --wait 90s
for how in mislead replay censor forge; do
  step devnet lie a 5 $how
  step devnet lie a 6 $how
  shift_of $how true
done
# The wiped validator and the newcomer are now needed for every block, so they must know the same delegates.
step devnet kill a 5
step devnet kill a 6
step call a/bank.fund '{"amount":1,"note":""}' --as x/stays
echo "ok: a key that was never revoked still works"

# Neither a grant nor a revocation goes with the history of its block.
sed -i -E 's/archive_mib = [0-9]+/archive_mib = 1/' net/validators/*/validator.toml
step devnet kill a all
step devnet recover a
step health --wait 90s
until ! "$calltree" events a --as x/stays --from 2.0 >out 2>&1 && grep -q pruned out; do
  ((SECONDS < 280)) || give_up "nothing was pruned: $(tail -n 2 out)"
  sed "s/forge/filler$SECONDS/g; 3000q" calls.jsonl >filler.jsonl
  step batch $(named filler.jsonl a/x) --as x
done
step call a/bank.fund '{"amount":1,"note":""}' --as x/stays
"$calltree" delegate add rotated --as x --read a/ --expires 1h >out 2>&1
grep -q 'has revoked that key' out || fault "a revocation was pruned: $(cat out)"
echo "ok: pruning forgets no grant and no revocation"
