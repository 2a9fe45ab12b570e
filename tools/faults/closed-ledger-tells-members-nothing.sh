#!/usr/bin/env bash
# Between a cut and the reopening, no member's command may run a call or show a record.
SEATS=${SEATS:-4} CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

found a b
run call a/t.fund --as bob --id SECRET-1 --receipt r
run call a/t.go '{"path":["b"]}' --as bob --id SECRET-2
run prepare a/t.fund --id SECRET-3 --signers bob,auditor --out d.call
run send d.call --as bob
await_shipment a
crash $(folders a)
wipe $(folders a)
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none
decree cut a.cut
sleep 5
n=0 asked=()
while read -r command; do
  n=$((n + 1))
  { timeout 25 "$calltree" $command >"out$n" 2>&1; echo "$? $command: $(head -n 4 "out$n" | cut -c1-170)" >"said$n"; } </dev/null &
  asked+=($!)
done <<'END'
read a/t/bob --as auditor
list a/t/ --as auditor
events a --as bob
events a --as auditor --everyone
statement a/t/bob --as auditor
status a SECRET-1 --as bob
export a --as auditor
holds a --as auditor
inbox --as auditor --ledger a
describe a --as bob
withdraw d.call --as bob
call a/t.fund --as bob --id NEW-1
call a/t.fund --as bob --id SECRET-1
call a/t.fund --as bob --dry-run
call b/t.go {"path":["a"]} --as bob --id NEW-2
call b/t.go {"path":["a"]} --as bob --dry-run
END
wait "${asked[@]}"
cat said*
! grep -q '^0 ' said* || fault "the closed ledger has answered: $(grep -h '^0 ' said*)"
confirm && want_open a
echo "ok: the closed ledger tells its members nothing"
