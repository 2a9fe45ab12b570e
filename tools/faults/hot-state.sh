#!/usr/bin/env bash
# Measures each pattern for hot state, with that state on a ledger 80 ms from the root. A locked record that is offered ten times
# its best rate must keep 80% of that. A numbered log must have no gap or repeat, although every tenth call aborts and its
# ledgers crash. CALLS is how many calls each fast pattern gets, and CALLTREE names a program that has been built.
source "$(dirname "$0")/devnet.inc"
if [[ ${CALLTREE:-} ]]; then must cp "$CALLTREE" "$calltree"; else must go build -o "$calltree" ./cmd/calltree; fi
cd "$work" || exit 2
up --ledgers shop,office --members alice
calls=${CALLS:-10000}
cat >hot.star <<'END'
def deal(ctx, pattern, fail):
    ctx.call("office/hot." + pattern)
    if fail:
        ctx.reject("called_off", "as asked")
def record(ctx):
    ctx.put("counter", {"n": (ctx.get_for_update("counter") or {"n": 0})["n"] + 1})
def read(ctx):
    ctx.get("counter")
def balance(ctx):
    ctx.open("total")
    ctx.credit("total", 1)
def log(ctx):
    ctx.append("filings", ctx.id)
method(deal, takes = {"pattern": str, "fail": bool}, any_member = True)
method(record, called_by = ["shop/hot"])
method(read, called_by = ["shop/hot"])
method(balance, called_by = ["shop/hot"])
method(log, called_by = ["shop/hot"])
END
for ledger in shop office; do must "$calltree" devnet deploy $ledger hot.star; done
must "$calltree" devnet delay 40 ledgers
must "$calltree" call shop/hot.deal '{"pattern":"balance","fail":false}' --as alice

# send NAME PATTERN COUNT [FLAGS...] leaves the outcomes in NAME.out. With the name crashes, every tenth call aborts.
send() {
  seq "$3" | awk -v name="$1" -v pattern="$2" '{
    printf "{\"id\":\"%s-%d\",\"args\":{\"pattern\":\"%s\",\"fail\":%s}}\n", name, $1, pattern, name == "crashes" && $1 % 10 == 0 ? "true" : "false"
  }' >"$1.jsonl"
  "$calltree" batch $(named "$1.jsonl" shop/alice) --method shop/hot.deal --as alice --json "${@:4}" >"$1.out" 2>"$1.said"
}

# rate FROM TO FILE... prints the commits a second, by the root's clock, between two fractions of the time that they span.
rate() {
  python3 - "$@" <<'END'
import json, sys
times = sorted(o["decided_ms"] for name in sys.argv[3:] for o in map(json.loads, open(name)) if o["outcome"] == "committed")
start, end = (times[0] + float(part) * (times[-1] - times[0]) for part in sys.argv[1:3])
print(round(1000 * sum(start < time <= end for time in times) / (end - start), 1))
END
}

for pattern in read balance log; do
  send $pattern $pattern "$calls" || give_up "$(tail -n 3 $pattern.said)"
  echo "$pattern: $(rate 0 1 $pattern.out) a second"
done
send record record 60 --parallel 4 || give_up "$(tail -n 3 record.said)"
best=$(rate 0 1 record.out)
senders=()
for second in $(seq 30); do
  send "flood$second" record "${best/./}" --patience 10s &
  senders+=($!)
  sleep 1
done
wait "${senders[@]}"
kept=$(rate 0.5 0.8 flood*.out)
echo "record: $best a second, and $kept late in 30 s of ten times as many, with retries"
grep -qs '"committed"' flood2?.out && ((${kept/./} * 10 >= ${best/./} * 8)) || exit 1

send crashes log "$calls" --parallel $((calls / 40)) &
for victim in "office leader" "shop leader" "office all" "shop all"; do
  sleep 1.5
  must "$calltree" devnet kill $victim
  must "$calltree" devnet recover "${victim% *}"
done
kill -0 $! 2>/dev/null || give_up "the calls ended before the crashes did"
wait $!
"$calltree" list office/hot/filings/@log/ --as auditor --json >entries 2>said || give_up "$(tail -n 3 said)"
"$calltree" events office --as alice --json >events 2>said || give_up "$(tail -n 3 said)"
python3 - <<'END'
import json
def lines(*names): return [json.loads(line) for name in names for line in open(name)]
outcomes = lines("log.out", "crashes.out")
committed = sorted(o["id"] for o in outcomes if o["outcome"] == "committed")
entries = [(int(e["key"].rpartition("/")[2]), e["value"]) for page in lines("entries") for e in page["values"]]
told = [(e["event"]["data"]["number"], e["event"]["id"]) for e in lines("events")]
checks = {
    "every call has ended": all(o["outcome"] in ("committed", "rejected") for o in outcomes),
    "the numbers have no gap": [number for number, _ in entries] == list(range(1, len(entries) + 1)),
    "each commit has one entry": sorted(id for _, id in entries) == committed,
    "each signer is told its number": told == entries,
}
print(f"{len(entries)} entries from {len(outcomes)} calls: {checks}")
exit(not all(checks.values()))
END
