#!/usr/bin/env bash
# Ledger c is started by "Add a ledger", and its first state turns out to be wrong before anybody has registered it. Its operators
# assemble another genesis, and empty their folders. The used keys must be refused at once, with the cause, and `recover` must not
# put back the state that was given up. With new keys, and the same names and storage, the ledger must start on the new state.
# CONTROL=1: the validators never ran on the wrong genesis.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

assemble() { # BALANCE
  echo "{\"key\": \"c/t/bob\", \"value\": $1}" >c.jsonl
  rm -f c.pb
  run genesis assemble --joining join.toml c.pb
  for v in $(folders c); do cp c.pb c.jsonl "$v"; done
  mkdir -p net/ledgers && cp c.pb net/ledgers
}

found a
make_keys() {
  new_validator c0 c --ledger-genesis c.pb --state c.jsonl --backup "$work/storage"
  for v in $(folders c | tail -n +2); do new_validator "$v" c --ledger-genesis c.pb --state c.jsonl; done
}
make_keys
cat >join.toml <<END
members = ["net/members/bob.json"]
auditors = ["net/members/auditor.json"]
[[ledger]]
name = "c"
state = "c.jsonl"
later_contracts = ["t"]
validators = [$(printf '"%s/public.json",' $(folders c))]
END
assemble 1000000
if [ -z "${CONTROL:-}" ]; then
  start $(folders c)
  until grep -qs 'shipped a checkpoint' c0.log; do
    ((SECONDS < 150)) || give_up "c did not start: $(tail -n 1 c0.log)"
    sleep 1
  done
  sleep 3
  for v in $(folders c); do kill "${pid[$v]}"; done
  for v in $(folders c); do wait "${pid[$v]}"; done
fi

assemble 100
says validator check c0 || tail -n 1 out
wipe $(folders c)
if [ -z "${CONTROL:-}" ]; then
  for command in "validator check" validator recover; do
    ! timeout 20 "$calltree" $command c0 >out 2>&1 && grep -q 'new keys' out || fault "$command said: $(tail -n 1 out)"
  done
  rm -r $(folders c)
  make_keys
  assemble 100
  ! says recover $(folders c) || fault "recover has installed the ledger that was given up"
fi
for v in $(folders c); do step validator check "$v"; done
start $(folders c)
answers() { says health c --as auditor --wait 30s; says export c --as auditor; }
if ! answers; then
  stuck=$(grep -o 'its data folder is empty[^"]*' c1.log | tail -n 1)
  echo "c does not start: $stuck"
  crash $(folders c)
  says recover $(folders c) || fault "c does not start, and recover said: $(tail -n 1 out)"
  start $(folders c)
  answers || fault "c does not start: $(tail -n 1 out)"
fi
grep -q '"value": *100}' out || fault "the genesis gives bob 100, and the ledger has: $(grep bob out)"
[ -z "${stuck:-}" ] || fault "c needed a recovery in order to start"
echo "ok: c runs on the state that its genesis names"
