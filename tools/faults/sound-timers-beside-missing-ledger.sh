#!/usr/bin/env bash
# A contract has 250,000 timers that are due together, and call a ledger that is down. Others fall due with them, and every 4 s for
# two minutes. Those need no other ledger, and none may be 2 s late. Some have another submitter, some another method, and some,
# from 4 s on, only other arguments.
source "$(dirname "$0")/user-common.inc"
up --ledgers cash,trade --members bank,bob
cat >loans.star <<'END'
def crowd(ctx, first, count, at):
    for n in range(first, first + count):
        ctx.schedule("far/%d" % n, at, "collect", {"far": True}, parties = [])
def sound(ctx, kind, method, first, at):
    for n in range(first, 30):
        ctx.schedule("%s/%d" % (kind, n), at + 4000 * n, method, {"far": False})
def collect(ctx, far):
    if far:
        ctx.call("trade/desk.note")
    else:
        ctx.put("fired/" + ctx.timer, True)
def accrue(ctx, far):
    collect(ctx, far)
method(crowd, takes = {"first": int, "count": int, "at": int}, any_member = True)
method(sound, takes = {"kind": str, "method": str, "first": int, "at": int}, any_member = True)
method(collect, takes = {"far": bool})
method(accrue, takes = {"far": bool})
END
printf 'def note(ctx):\n    pass\nmethod(note, called_by = ["cash/loans"])\n' >desk.star
q devnet deploy cash loans.star
q devnet deploy trade desk.star
due=$(($(date +%s) + ${SETTING_S:-70}))
crowd() { q call cash/loans.crowd "{\"first\":$1,\"count\":$2,\"at\":${due}000}" --as "$3"; }
sound() { q call cash/loans.sound "{\"kind\":\"$1\",\"method\":\"$2\",\"first\":$3,\"at\":${due}000}" --as "$4"; }
for first in $(seq 0 1000 248000); do crowd "$first" 1000 bank; done
sound method accrue 0 bank
sound arguments collect 1 bank
crowd 249000 1000 bank # A call that begins below a submitter's limit may end above it.
sound submitter collect 0 bob
q devnet stop trade all
(($(date +%s) < due)) || bad "setting the timers took too long"
sleep $((due + 120 - $(date +%s)))

for member in bank bob; do
  "$C" events cash --as $member --json >>history 2>out || bad "events: $(tail -3 out)"
done
jq -s '[.[].call | select(.timer and .outcome == "committed") | .decided_ms - .timer.due_ms] | sort' history >late
[ "$(jq length late)" = 89 ] || fault "only $(jq length late) of 89 sound timers have fired"
said=$(jq -r '"\(.[length / 2 | floor]) ms late at the median, and \(.[-1]) ms at most"' late)
(($(jq '.[-1]' late) <= 2000)) || fault "the sound timers committed $said"
"$C" health cash --as auditor 2>&1 | grep -q "timers are late" || fault "health does not name the timers that wait"
echo "ok: the sound timers committed $said"
