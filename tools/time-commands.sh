#!/usr/bin/env bash
# Times the commands of a member and an operator on a small input and on one a hundred times larger, against a devnet of its own.
# It prints a row of Markdown for each, with the median of three runs. It uses the calltree on the PATH, and needs curl.
set -euo pipefail

scratch=$(mktemp -d)
cd "$scratch"
export CALLTREE_NETWORK=$scratch/net
trap 'kill $(jobs -p); wait; rm -rf "$scratch"' EXIT
calltree devnet --dir net --direct --accounts 100000 >devnet.log 2>&1 &
until grep -q ready devnet.log; do kill -0 $!; sleep 1; done
calltree health --wait 5m >/dev/null

# median COMMAND... prints its time in seconds. The command may use $run, which counts from 1.
median() {
  local began
  for run in 1 2 3; do
    began=$EPOCHREALTIME
    "$@" >out 2>errors || { cat errors >&2; kill $$; }
    awk "BEGIN {printf \"%.2f\n\", $EPOCHREALTIME - $began}"
  done | sort -n | sed -n 2p
}

# row WHAT SMALL LARGE FUNCTION gives each of two sizes to a function.
row() { echo "| $1 | $2 | $(median "$4" "$2") s | $3 | $(median "$4" "$3") s |"; }

# Each size has a payer and a payee of its own, so that its statements and events have just that length.
declare -A payer=([2000]=inst01:0 [200000]=inst03:2 [10]=inst05:4 [1000]=inst07:6)
declare -A payee=([2000]=inst02:1 [200000]=inst04:3 [10]=inst06:5 [1000]=inst08:7)
for size in "${!payer[@]}"; do
  { echo payer,payee,amount,currency; seq -f "${payer[$size]},${payee[$size]},%.0f,USD" "$size"; } >"$size.csv"
done
pay() {
  calltree batch "$1.csv" --method cash/bank.transfer --name "cash/${payer[$1]%:*}/$2" \
    --rows "$1" --sum "amount=$(($1 * ($1 + 1) / 2))" "${@:3}"
}
as_payee() { calltree "${@:2}" --as "${payee[$1]%:*}"; }
height() { calltree read cash/bank/balance/inst01:0/USD --json | sed -E 's/.*"height":([0-9]+).*/\1/'; }

check() { pay "$1" check --check; }
send() { pay "$1" "run$run" && height >"height-$1-$run"; }
send_again() { pay "$1" run1 --outcomes; }
statement() { as_payee "$1" statement "cash/bank/balance/${payee[$1]}/USD" --from "$(<"height-$1-2")" --to "$(<"height-$1-3")"; }
events() { as_payee "$1" events cash --from "$(($(<"height-$1-2") + 1)).0" "${@:2}"; }

validator=net/validators/cash-v0
backup() { rm -f backup && calltree validator backup "$validator" backup; }
verify_backup() { calltree validator verify-backup "$validator" backup; }

echo '| command | small | time | large | time |'
echo '| --- | --- | --- | --- | --- |'
row '`batch --check`, lines' 2000 200000 check
small_batch=$(median send 2000)
young=$(median statement 2000) small_events=$(median events 2000)
events 2000 --receipts >2000.receipts 2>/dev/null
small_backup=$(median backup) small_verify=$(median verify_backup) small_size=$(du -m backup | cut -f1)
echo "| \`batch\`, lines | 2000 | $small_batch s | 200000 | $(median send 200000) s |"
row '`batch` of a file that has been paid, lines' 2000 200000 send_again
row '`statement`, changes' 2000 200000 statement
echo "| \`events\`, entries | 2000 | $small_events s | 200000 | $(median events 200000) s |"
events 200000 --receipts >200000.receipts 2>/dev/null
verify() { calltree verify "$1.receipts" --any-outcome; }
row '`verify`, receipts' 2000 200000 verify
large_backup=$(median backup)
echo "| \`validator backup\`, MB | $small_size | $small_backup s | $(du -m backup | cut -f1) | $large_backup s |"
echo "| \`validator verify-backup\`, MB | $small_size | $small_verify s | $(du -m backup | cut -f1) | $(median verify_backup) s |"

# The same short statement again, once its own balance has had a hundred times as many changes, in a thousand more blocks.
for size in 10 1000; do
  height >"height-$size-2"
  pay "$size" slow --parallel 1 >/dev/null 2>&1
  height >"height-$size-3"
done
row '`statement`, changes in a block each' 10 1000 statement
sed -i "s/${payee[200000]}/${payee[2000]}/" 200000.csv
sed -i "s/${payee[1000]}/${payee[2000]}/" 1000.csv
pay 200000 later >/dev/null 2>&1
pay 1000 later-slow --parallel 1 >/dev/null 2>&1
echo "| the \`statement\` of 2000 changes, by the ledger's calls | 6000 | $young s | 809000 | $(median statement 2000) s |"

list() { calltree list cash/bank/balance/ --limit "$1"; }
row '`list`, keys' 1000 100000 list

draft() {
  calltree prepare cash/bank.transfer "{\"payer\": \"${payer[$1]}\", \"payee\": \"${payee[$1]}\", \"amount\": 1, \"currency\": \"USD\"}" \
    --signers "${payer[$1]%:*},${payee[$1]%:*}" --id "draft-$2" --contract-version 2 --out "draft-$1-$2"
  calltree send "draft-$1-$2" --as "${payer[$1]%:*}"
}
for size in 10 1000; do
  for ((first = 1; first <= size; first += 10)); do
    drafting=()
    for ((n = first; n < first + 10; n++)); do
      draft "$size" "$n" >/dev/null &
      drafting+=($!)
    done
    wait "${drafting[@]}"
  done
done
inbox() { as_payee "$1" inbox; }
sign() { as_payee "$1" inbox sign "$(calltree show "draft-$1-$run" | awk '/^Fingerprint/ {print $2}')"; }
withdraw() { as_payee "$1" withdraw "draft-$1-$((run + 3))"; }
row '`inbox`, drafts' 10 1000 inbox
row '`inbox sign`, drafts' 10 1000 sign
row '`withdraw`, drafts' 10 1000 withdraw

for size in 20 2000; do
  { seq -f 'LIMIT_%.0f = 1' "$size"; printf 'def ask(ctx):\n    return 1\n\nmethod(ask, any_member = True)\n'; } >"lines$size.star"
  calltree devnet deploy pool "lines$size.star" --name "lines$size" >/dev/null
  sed -i 's/0 = 1/0 = 2/' "lines$size.star"
done
for size in 20 2000; do calltree propose contract pool "lines$size" --source "lines$size.star" --out "$size.proposal" >/dev/null; done
describe() { calltree describe pool --contract "lines$1"; }
review() { calltree review "$1.proposal"; }
row '`describe`, lines of source' 20 2000 describe
row '`review`, lines of source' 20 2000 review

calltree gateway --as inst09 --listen 127.0.0.1:0 >gateway.log &
until grep -q Token gateway.log; do kill -0 $!; sleep 0.1; done
call_gateway() {
  seq "$1" | awk -v url="$(awk '/^Gateway/ {print $2}' gateway.log)" -v token="$(<net/members/inst09.token)" -v id="$1-$run" '{
    if (NR > 1) print "next"
    print "url = " url "/v1/calls\nfail\nheader = \"Authorization: Bearer " token "\""
    body = "{^id^:^" id "-" $1 "^,^method^:^cash/bank.transfer^,^args^:{^payer^:^inst09:8^,^payee^:^inst10:9^,^amount^:1,^currency^:^USD^}}"
    gsub(/\^/, "\"", body)
    print "data = " body
  }' | curl --no-progress-meter --fail-early --parallel --parallel-immediate --parallel-max 300 --config -
}
row '`gateway`, calls from curl, 300 at once' 100 10000 call_gateway
