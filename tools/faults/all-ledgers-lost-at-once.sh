#!/usr/bin/env bash
# Every ledger is killed under load, loses every folder, and comes back from a log that ends at a moment of its own. None may wait
# for another, and every split deal must be named. With QUORUMS=1, each instead loses as many seats as leaves a bare majority.
source "$(dirname "$0")/cuts.inc"

found ${LEDGERS:-a b c d e f}
for l in "${ledgers[@]}"; do await_shipment "$l"; done
trade before 100000
sleep 3
if [ -z "${QUORUMS:-}" ]; then
  for l in "${ledgers[@]}"; do crash "${l}0" && sleep 0.7; done
fi
crash "${!pid[@]}"
stop_trade

for l in "${ledgers[@]}"; do
  left=($(folders "$l")) newcomers=() seating=()
  if [ -z "${QUORUMS:-}" ]; then
    wipe "${left[@]}"
  else
    for seat in $(seq $((seats / 2 + 1)) $((seats - 1))); do
      rm -r "$l$seat" && unset "left[$seat]" && new_validator "new-$l$seat" "$l"
      newcomers+=("new-$l$seat") seating+=(--seat "$seat=new-$l$seat/public.json")
    done
  fi
  step recover "${left[@]}" "${newcomers[@]}" --cut "$l.cut" "${seating[@]}"
  start "${left[@]}" "${newcomers[@]}"
done
reopen ./*.cut
trade after 200
wait $trader || fault "deals do not resume: $(tail -n 2 after.log)"
judge
if [ -z "${QUORUMS:-}" ]; then
  ((splits > 0)) || give_up "no deal was lost"
else
  ((splits == 0)) || fault "$splits deals are split"
fi
echo "ok: all ${#ledgers[@]} ledgers are back with $deals deals, and name all $splits that are split"
