#!/usr/bin/env bash
# Every ledger is killed under load, loses every folder, and comes back from a log that ends at a moment of its own. None may wait
# for another, and every split deal must be named. With QUORUMS=1, each instead loses as many seats as leaves a bare majority.
source "$(dirname "$0")/cuts.inc"

# guess_claims follows health's advice about the trees that a third ledger has applied, and of which it has kept no certificate.
guess_claims() {
  local until=$((SECONDS + 120)) l root serial
  until says health --as auditor --wait 10s; do
    ((SECONDS < until)) || fault "health said: $(tail -n 4 out)"
    sed -nE 's/^ *([a-z]+): keeps [0-9]+ trees of ([a-z]+) in doubt.*/\1 \2/p' out >doubts
    while read -r l root; do
      for serial in $("$calltree" holds "$l" --as auditor --json | jq -r "select(.root == \"$root\").serial" | sort -u); do
        rm -rf proposals && mkdir proposals
        says propose settle "$l" "$root" "$serial" commit --guess --as auditor --out "proposals/$l.proposal" || continue
        for v in "${!pid[@]}"; do
          ! grep -qx "ledger = '$l'" "$v/validator.toml" || step approve "proposals/$l.proposal" --validator "$v" --guess
        done
        step enact proposals
        guesses=$((guesses + 1))
      done
    done < <(cat doubts)
  done
}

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
step accept ./*.cut --none
decree cut ./*.cut && confirm
guesses=0 && guess_claims
trade after 200
wait $trader || fault "deals do not resume: $(tail -n 2 after.log)"
judge
if [ -z "${QUORUMS:-}" ]; then
  ((splits > 0)) || give_up "no deal was lost"
else
  ((splits + guesses == 0)) || fault "$splits deals are split, and $guesses took a guess"
fi
echo "ok: all ${#ledgers[@]} ledgers are back with $deals deals, and name all $splits that are split, after $guesses guesses"
