#!/usr/bin/env bash
# Sets TIMERS timers (100,000) for one moment, each of whose trees is on two ledgers, and sends 200 ordinary deals a second while they
# fire. It fails unless they end within a minute, and the deals keep p99 under a second. DELAY is the milliseconds between validators.
# With MIX=RATE, the deals are the standard mix at that rate, and the timers are rooted on title and call cash.
root=$PWD
source "$(dirname "$0")/faults/cuts.inc"
if [[ ${MIX:-} ]]; then
  a=title b=cash member=inst01
  "$calltree" workload --rate "$MIX" --duration 40s --seed "$RANDOM" --accounts "${ACCOUNTS:-100000}" >workload
  up --workload workload --seats "$seats" $([[ ${DELAY:-} ]] || echo --direct)
else
  a=a b=b member=bob
  up --ledgers a,b --members bob,dealer --seats "$seats"
fi
sed "s,\"a/,\"$a/,; s,\"b/,\"$b/," "$root/tools/faults/timers.star" >timers.star
for ledger in $a $b; do run devnet deploy $ledger timers.star; done
timers=${TIMERS:-100000} due=$((($(date +%s) + ${LEAD:-15}) * 1000))
for i in $(seq $((timers / 500))); do
  echo "{\"id\":\"arm-$i\",\"args\":{\"prefix\":\"t$i-\",\"count\":500,\"at\":$due}}"
done >arm.jsonl
run batch $(named arm.jsonl $a/$member) --method $a/timers.arm --as $member --parallel 4
(($(date +%s%3N) < due)) || give_up "setting the timers took longer than LEAD"
[[ -z ${DELAY:-} ]] || run devnet delay "$DELAY"
counted_once() {
  step list $b/timers/fired/t --as auditor
  (($(grep -c ' 1$' out) == timers)) || fault "not every timer has counted once"
}

if [[ ${MIX:-} ]]; then
  "$calltree" bench --workload workload --network net --start "$(date -ud "@$((due / 1000))" +%FT%TZ)" --json >report 2>bench.log &
  bench=$!
  until says timers $a --as auditor --limit 1 --json && grep -q '"timers":\[\]' out; do
    (($(date +%s%3N) < due + 60000)) || fault "the timers have not ended"
    sleep 1
  done
  echo "The timers ended within $((($(date +%s%3N) - due + 999) / 1000)) s."
  wait $bench
  jq -c '{committed, p50_ms, p99_ms}' report
  # The audit expects only the workload's keys. Each of two ledgers also has the source, and a count for each timer.
  [[ $(jq -c '[.violations[] | .kind, .count]' report) == "[\"wrong final state\",$((2 * timers + 2))]" ]] ||
    fault "the bench said: $(tail -n 3 bench.log) $(jq -c .violations report | head -c 600)"
  counted_once
  jq -e '.p99_ms and .p99_ms < 1000' report >/dev/null # There is no p99 if over 1% did not commit.
  exit
fi

"$calltree" gateway --as dealer --listen 127.0.0.1:28999 --token-file token 2>gateway.log &
until [[ -s token ]]; do kill -0 $! && sleep 0.1 || give_up "$(cat gateway.log)"; done
python3 - "$due" "$calltree" <<'END' || exit 1
import concurrent.futures, json, subprocess, sys, threading, time, urllib.request
due, ended = int(sys.argv[1]) / 1000, []
headers = {"Authorization": "Bearer " + open("token").read().strip(), "Content-Type": "application/json"}

def deal(n, meant):
    body = json.dumps({"id": f"deal-{n}", "method": "a/timers.deal", "args": {}}).encode()
    assert json.load(urllib.request.urlopen(urllib.request.Request("http://127.0.0.1:28999/v1/calls", body, headers)))["outcome"] == "committed"
    return time.time() - meant

def watch():
    while b'"timers":[]' not in subprocess.run([sys.argv[2], *"timers a --as auditor --limit 1 --json".split()], capture_output=True).stdout:
        time.sleep(1)
    ended.append(time.time() - due)

time.sleep(max(due - time.time(), 1))
threading.Thread(target=watch, daemon=True).start()
with concurrent.futures.ThreadPoolExecutor(400) as pool:
    began, deals = time.time(), []
    while not ended and time.time() < due + 60:
        meant = began + len(deals) / 200
        time.sleep(max(meant - time.time(), 0))
        deals.append(pool.submit(deal, len(deals), meant))
times = sorted(each.result() for each in deals)
p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
print(f"The timers ended within {ended[0]:.1f} s." if ended else "The timers have not ended.")
print(f"{len(times)} deals took {p50:.3f} s at the median, {p99:.3f} s at p99, and {times[-1]:.3f} s at most.")
exit(not ended or p99 >= 1)
END
counted_once
