#!/usr/bin/env bash
# A move begins on version 1 of a contract, and waits for a distant ledger. Meanwhile version 2 commits a new field of
# the record that the move will write. That field must last, and the move must commit once.
source "$(dirname "$0")/devnet.inc"

cat >"$work/leg.star" <<'END'
def pay(ctx):
    pass
method(pay, takes = {}, called_by = ["shop/title"])
END
start_devnet "$(dirname "$(realpath "$0")")/twoversions"
must "$calltree" devnet deploy bank "$work/leg.star"
must "$calltree" propose contract shop title --version 2 --out "$work/proposal"
must "$calltree" devnet approve "$work/proposal"

# The delay grows by steps, or the root would take the bank for missing.
for ms in 0 200 400 800 1200; do
  must "$calltree" devnet delay $ms ledgers
  must "$calltree" call shop/title.move --as bob --patience 60s --timeout 90s
done

"$calltree" call shop/title.move --as bob --deadline 60s >"$work/move" 2>&1 &
if [[ -n ${CONTROL:-} ]]; then
  wait $!
else
  until "$calltree" holds shop --json | grep -q serial; do
    kill -0 $! 2>/dev/null || give_up "the move was never seen to hold anything"
    sleep 0.1
  done
fi
must "$calltree" enact "$work/proposal"
must "$calltree" call shop/title.freeze --as bob
[[ -n ${CONTROL:-} ]] || grep -q '"moves":5' "$work/out" || give_up "the move ended before the freeze"
wait $!

must "$calltree" read shop/title/cargo/c --as bob --json
cat "$work/move" "$work/out"
grep -q '{"moves":6,"frozen":true}' "$work/out"
