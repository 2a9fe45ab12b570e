#!/usr/bin/env bash
# A mirror stores a payment from after a cut. The ledger is lost again, enters a rival of that cut, and supersedes both. The mirror runs
# throughout, and must end with the rows of one that is begun afterwards. CONTROL=1: the second cut follows the first, and is no rival.
root=$PWD CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
source "$root/tools/postgres.inc"
new_database "$work"
seal() { rm -rf sealed; mkdir sealed; tar -c --exclude=data "${all[@]}" 2>/dev/null | tar -x -C sealed; }
ask() { psql -XAtq -c "$1" 2>&1; }
await_deal() { for _ in $(seq 180); do [[ $(ask "select count(*) from old.deals where id = '$1'") == 1 ]] && return; sleep 0.5; done; false; }

found a
all=($(folders a))
"$calltree" mirror --postgres postgres:// --as auditor --schema old 2>mirror.log &
run call a/t.fund --as bob --id KEPT
await_shipment a
crash "${all[@]}"
seal
wipe "${all[@]}"
run recover "${all[@]}" --cut first.cut
storage_fails
start "${all[@]}"
run accept first.cut --none && confirm
run health --as auditor --wait 90s
run call a/t.fund --as bob --id LOST
await_deal LOST || fault "the mirror does not go on after the first cut: $(tail -n 2 mirror.log)"

crash "${all[@]}"
[ -z "${CONTROL:-}" ] || seal
rm -rf "${all[@]}"
cp -a sealed/* .
storage_returns
run recover "${all[@]}" --cut second.cut
start "${all[@]}"
sleep 20 # An idle ledger makes a block every two seconds.
crash "${all[@]}"
run recover "${all[@]}" --cut third.cut $([ -n "${CONTROL:-}" ] || echo --supersede first.cut)
start "${all[@]}"
run accept third.cut --none && confirm
run health --as auditor --wait 90s
run call a/t.fund --as bob --id LATER
await_deal LATER || fault "the mirror does not go on after the last cut: $(tail -n 2 mirror.log)"
step mirror --postgres postgres:// --as auditor --schema new --once
for table in deals events postings balances; do
  differ=$(ask "(table old.$table except all table new.$table) union all (table new.$table except all table old.$table)")
  [[ -z $differ ]] || fault "the mirror's $table differ from a new one's in $differ"
done
echo "ok: the mirror has the deals $(ask "select string_agg(id, ' ' order by deal) from old.deals"), as a new one has"
