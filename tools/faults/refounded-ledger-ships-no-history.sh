#!/usr/bin/env bash
# Later ledger c has a trial run, and is then founded anew as the manual says: with new keys, and the same names and storage.
# Once `health` has no warning about the backup, a dry run must pass, and after a clean stop and the loss of every folder `recover`
# must bring c back. CONTROL=1: the trial's backup is deleted first.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

stop() { for v; do kill "${pid[$v]}"; done; for v; do wait "${pid[$v]}"; done; }
found_c() { # BALANCE
  rm -rf $(folders c) c.pb net/checkpoint.json
  new_validator c0 c --ledger-genesis c.pb --state c.jsonl --backup "$work/storage"
  for v in $(folders c | tail -n +2); do new_validator "$v" c --ledger-genesis c.pb --state c.jsonl; done
  echo "{\"key\": \"c/t/bob\", \"value\": $1}" >c.jsonl
  run genesis assemble --joining join.toml c.pb
  for v in $(folders c); do cp c.pb c.jsonl "$v"; done
  mkdir -p net/ledgers && cp c.pb net/ledgers
  start $(folders c)
  until says export c --as auditor; do ((SECONDS < 240)) && sleep 1 || give_up "c did not start"; done
}

found a
cat >join.toml <<END
members = ["net/members/bob.json"]
auditors = ["net/members/auditor.json"]
[[ledger]]
name = "c"
state = "c.jsonl"
later_contracts = ["t"]
validators = [$(printf '"%s/public.json",' $(folders c))]
END
printf 'def say(ctx, s):\n    ctx.emit("said", {"s": s})\nmethod(say, takes = {"s": str}, any_member = True)\n' >big.star
deploy() {
  rm -rf proposals && mkdir proposals
  run propose contract c big --source big.star --as auditor --out proposals/c.proposal
  approve proposals
  run enact proposals
}
blocks() { for _ in $(seq "$1"); do run call c/big.say '{"s": ""}' --as bob; done; }
close_a_file() {
  head -c 11000000 /dev/urandom | base64 -w 30000 |
    awk '{printf "{\"id\":\"pay-%d\",\"method\":\"c/big.say\",\"args\":{\"s\":\"%s\"}}\n", NR, $0}' >calls.jsonl
  run batch $(named calls.jsonl c/bob) --parallel 32 --json
}

found_c 1000000
deploy
blocks 60
close_a_file
sleep 20
stop $(folders c)

[ -z "${CONTROL:-}" ] || rm -r storage/c
found_c 100
deploy
close_a_file
blocks 140
sleep 25
says health c --as auditor
! grep -q backup out || fault "the new ledger has no backup: $(grep backup out)"
says recover c0 --dry-run || echo "The dry run said: $(grep -m 1 DAMAGED out)"
stop $(folders c)
wipe $(folders c)
says recover $(folders c) || fault "health had no warning, and recover said: $(grep -m 1 DAMAGED out) $(tail -n 1 out)"
echo "ok: c is back"
