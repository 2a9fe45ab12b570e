#!/usr/bin/env bash
# Each institution validates a and b, and gives both validators the same folder as `notes`. Either that is refused, or the marks must
# work: a, with every folder emptied, signs nothing. CONTROL=1: each validator has a folder of its own.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

stop() { for v; do kill "${pid[$v]}"; done; for v; do wait "${pid[$v]}"; done; }
eval "plain_$(declare -f new_validator)"
new_validator() {
  plain_new_validator "$@"
  local notes=$work/notes-${CONTROL:+$2}${1#"$2"}
  mkdir -p "$notes" && mv "$1/node.key.mark" "$notes"
  echo "notes = '$notes'" >>"$1/validator.toml"
}
give_up() {
  grep -hs '^calltree: .*notes' ./*.log | head -n 1 | sed 's/^/ok: it is refused: /' | grep . && exit 0
  echo "The set-up failed: $*"
  exit 2
}
found a b
run call a/t.fund --as bob --id PAY-1
sleep 14
stop $(folders a)
stop $(folders b)
wipe $(folders a)
start $(folders a)
if says health a --as auditor --wait 15s; says call a/t.fund --as bob --id PAY-1 --timeout 10s; (($? == 3)); then
  fault "a has begun again from its genesis, and the payment that had committed is now certified as rejected: $(tail -n 1 out)"
fi
grep -q 'signs nothing' a1.log || fault "a does not say that its folders are empty: $(tail -n 1 out)"
echo "ok: a signs nothing"
