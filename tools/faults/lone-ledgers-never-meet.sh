#!/usr/bin/env bash
# Two ledgers each replace all their seats while the other is down, and no third ledger or checkpoint knows of that. Leavers run until
# they exit by themselves. Once both are up, a deal must commit, and every leaver must go. CONTROL=1 keeps one founder of each.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
logs() { # VALIDATOR TEXT
  local until=$((SECONDS + 90))
  until grep -q "$2" "$1.log"; do ((SECONDS < until)) && sleep 0.5 || return; done
}
needed() { for v; do grep -q 'history is safe' "$v.log" || echo "$v"; done; }
replace() { # LEDGER
  for seat in 0 1 2 $([ -n "${CONTROL:-}" ] || echo 3); do
    new_validator "$1$((seat + 4))" "$1"
    rm -rf change && mkdir change
    run propose rotation "$1" "$seat" "$1$((seat + 4))/public.json" --as auditor --out "change/$1.proposal"
    approve change
    run enact change
    start "$1$((seat + 4))"
    logs "$1$seat" 'history is safe\|validator stays until' || give_up "seat $seat of $1 did not change hands"
    leavers[$1$seat]=${pid[$1$seat]}
    unset "pid[$1$seat]"
  done
}
declare -A leavers

found a b
crash $(folders b)
replace a
for v in $(needed "${!leavers[@]}"); do pid[$v]=${leavers[$v]}; done
crash "${!pid[@]}"
start $(folders b)
run call b/t.fund {} --as bob --patience 60s
replace b
start $(needed a[0-7])
says call a/t.go '{"path": ["b"]}' --as bob --patience 90s --timeout 100s || fault "the two have not met: $(tail -n 1 out)"
for v in "${!leavers[@]}"; do logs "$v" 'history is safe' || fault "the two have met, and yet $v stays"; done
echo "ok: a deal has committed, and the leavers have gone"
