#!/usr/bin/env bash
# A cut loses a payment, and the ledger runs again. A payee's gateway checks that payment's receipt while the validators are briefly
# silent. It answers 200 and "committed", with no word that it could not ask about cuts, and goes on doing so once they are back.
# `verify` says so. CONTROL=1: the validators answer throughout.
CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"

found a
cp -a net payee
"$calltree" gateway --network payee --as auditor --listen 127.0.0.1:0 --token-file token >gateway.log 2>&1 &
await_shipment a
storage_fails
run call a/t.fund --as bob --id LOST --receipt receipt.json
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none && confirm
run health --as auditor --wait 90s
says verify receipt.json && give_up "the payment was not lost"

signal() { [ -n "${CONTROL:-}" ] || kill "$1" "${pid[@]}"; }
check() {
  curl -sS -o "$1" -w '%{http_code}' -H "Authorization: Bearer $(cat token)" "$(awk '/^Gateway/ {print $2}' gateway.log)/v1/verify" \
    --json @receipt.json
}
signal -STOP
during=$(check during)
signal -CONT
run call a/t.go '{"path": []}' --as bob
after=$(check after)
cat during after
passed() { [ "$1" = 200 ] && ! grep -qi 'cut' "$2"; }
! passed "$during" during && ! passed "$after" after ||
  fault "the lost payment's receipt gets $during during the pause, and $after once the ledger serves again"
echo "ok: the answers are $during and $after"
