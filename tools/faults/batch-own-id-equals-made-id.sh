#!/usr/bin/env bash
# A file is made from what `batch --check` prints, so its lines have the ids that were made for them. An equal payment with no id is
# then added. Each of the two lines must be paid, or the file be refused. CONTROL=1: neither line has an id.
SEATS=${SEATS:-4} CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

found a
line='{"method":"a/t.fund","args":{}}'
echo "$line" >first.jsonl
run batch first.jsonl --name a/bob/pay --check
if [ -z "${CONTROL:-}" ]; then grep '^{' out | jq -c 'del(.line)'; else echo "$line"; fi >calls.jsonl
echo "$line" >>calls.jsonl
says batch calls.jsonl --name a/bob/pay --rows 2
code=$?
cat calls.jsonl out
((code != 2)) || { echo "ok: the file is refused" && exit 0; }
run read a/t/bob --as auditor
((code != 0)) || [ "$(cat out)" = 200 ] || fault "batch exits with 0 for two lines of 100, and bob has $(cat out)"
echo "ok: batch exits with $code, and bob has $(cat out)"
