#!/usr/bin/env bash
# A client waits for its commit to be applied, and is out of touch while the root learns that the deal is split, and then forgets all of the
# call but a stub. Format 5 forgot that too, and no longer runs.
# It must not be told that the deal was applied. CONTROL=1 wakes the client before that.
# The id's date, the draft's life and the retention are chosen so that forgetting takes a minute, and not an hour and a half.
CALLTREE=${1:+$(realpath "$1")} SEATS=4 FORMAT=$'7\nlimits = {id_retention = "10s"}'
source "$(dirname "$0")/cuts.inc"

await() { # TEXT COMMAND...
  local until=$((SECONDS + 120))
  until says "${@:2}"; grep -q "$1" out; do
    ((SECONDS < until)) || give_up "${*:2} said: $(tail -n 3 out)"
    sleep 0.5
  done
}
enact() { # KIND LEDGER ARGUMENTS...
  local until=$((SECONDS + 60))
  until rm -rf step; says propose "$@" --out step; do
    ((SECONDS < until)) || give_up "$(cat out)"
    sleep 1
  done
  for v in $(folders "$2"); do run approve step --validator "$v" $([ "$1" != settle ] || echo --guess); done
  run enact step
}
found a b c
cat >u.star <<'END'
def deal(ctx):
    ctx.call("b/u.part")
    ctx.put("gate", 1)
def part(ctx):
    ctx.put("paid", True)
def hold(ctx):
    ctx.put("gate", 0)
    ctx.call("c/u.part")
method(deal, takes = {}, any_member = True)
method(hold, takes = {}, any_member = True)
method(part, takes = {}, called_by = ["a/u"])
END
decree contract u --source u.star

date=$(printf %012x $((($(date +%s) - 29 * 60 - 30) * 1000)))
id=${date:0:8}-${date:8}-7000-8000-000000000000
run prepare a/u.deal {} --signers bob --id "$id" --valid-for 40s --out deal.call
# The deal waits at the gate once b has voted, and commits when a gives up on c. By then b is down.
crash $(folders c)
"$calltree" call a/u.hold {} --as bob --patience 0 >hold.out 2>&1 &
await gate holds a --as auditor
"$calltree" submit deal.call --as bob --timeout 0 >client.out 2>&1 &
client=$!
trap 'kill -CONT $client 2>/dev/null; kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
await paid holds b --as auditor
sleep 0.3
crash $(folders b)
start $(folders c)
await committed status a "$id" --as bob
sleep 0.5
kill -STOP $client || give_up "the client said: $(cat client.out)"
crash $(folders a)
start $(folders b)
await paid holds b --as auditor --json
serial=$(sed -E 's/.*"serial":"([^"]*)".*/\1/;q' out)
enact expel b a
enact expel c a
enact settle b a "$serial" abort --guess
start $(folders a)
await SPLIT status a "$id" --as bob
[ -n "${CONTROL:-}" ] || await 'history has the whole outcome' status a "$id" --as bob
kill -CONT $client
until=$((SECONDS + 90))
while kill -0 $client 2>/dev/null; do
  ((SECONDS < until)) || give_up "the client is still waiting"
  sleep 0.5
done
wait $client
code=$?
says read b/u/paid --as auditor --json
grep -q '"value":null' out || give_up "b has $(cat out)"
((code != 0)) || fault "b never applied the deal, but submit exits with 0: $(grep Outcome client.out)"
echo "ok: submit exits with $code: $(tail -n 1 client.out)"
