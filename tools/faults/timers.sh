#!/usr/bin/env bash
# Timers fall due throughout a series of faults, and calls race to remove some. Each must count exactly once on both its ledgers.
# Their ledger is then recovered from an older backup, and the other must count none of them again.
root=$PWD
source "$(dirname "$0")/cuts.inc"
must env -C "$root" go build -o "$work/calltree-liar" ./cmd/calltree-liar

enact() { rm -rf step && run propose "$@" --out step && run devnet approve step && run enact step; }
arm() { # PREFIX COUNT IN_SECONDS EVERY_MS SHORT MEMBER
  run call a/timers.arm "{\"prefix\":\"$1\",\"count\":$2,\"at\":$((($(date +%s) + $3) * 1000)),\"every\":$4,\"short\":$5}" --as "$6"
}
await_timers() {
  local until=$((SECONDS + 120))
  until says timers a --as auditor && grep -q '^0 timers' out; do
    ((SECONDS < until)) || fault "timers are left: $(tail -n 3 out)"
    sleep 1
  done
  sleep 2
}
counts() { # LEDGER WANTED
  step list "$1/timers/fired/" --as auditor
  [[ $(awk '/fired/ {print $2}' out | uniq -c | xargs) == "$2 1" ]] || fault "$1 has not counted $2 timers once each: $(tail -n 1 out)"
}

up --ledgers a,b --members bob,leaver --engine "${ENGINE:-simplex}"
for ledger in a b; do run devnet deploy $ledger "$root/tools/faults/timers.star"; done
arm paid 900 3 100 false bob
arm short 300 3 300 true leaver
for i in $(seq -w 0 5 0200); do
  echo "{\"id\":\"cancel-$i\",\"args\":{\"name\":\"paid$i\"}}"
done >cancels.jsonl
run devnet lie a leader equivocate
run devnet lie a 4 forge
sleep 6
says batch $(named cancels.jsonl a/bob) --method a/timers.cancel --as bob --json
echo "$(grep -c '"committed"' out) removals committed, and $(grep -c '"not_found"' out) came too late"
enact removal @all leaver
sleep 10
run devnet recover a
run devnet rotate a 2
run devnet wipe a 5
run devnet recover a
for ledger in b a; do
  run devnet kill $ledger all
  sleep 4
  run devnet recover $ledger
done
await_timers
counts a 1200
counts b 1200

arm lost 100 20 10 false bob
run devnet stop a 6
run validator backup net/validators/a-v6 backup.tar.gz
await_timers
run devnet kill a all
seated=$(ls -d net/validators/a-v* | grep -v 'a-v2$')
wipe $seated
step recover $seated --from backup.tar.gz --cut a.cut
run devnet recover a
step accept a.cut --none
enact cut b a.cut
confirm
arm later 10 0 0 false bob
await_timers
counts a 1210
counts b 1310
says events a --as bob --json
(($(grep -c '"name":"split"' out) == 100)) || fault "bob has not been told of 100 splits: $(tail -n 2 out)"
says events a --as auditor --everyone --json
(($(grep -c '"name":"split"' out) == 100)) || fault "the auditor has been told of $(grep -c '"name":"split"' out) splits, and not 100"
echo "ok: every timer counted once"
