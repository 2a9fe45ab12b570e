#!/usr/bin/env bash
# A lone ledger with no backup is put back to before a payment. The payee gives that payment's receipt to its gateway, which must
# show it to the ledger and fail, as `verify` does. CONTROL=1: the machines are only restarted, and the receipt must pass.
SEATS=${SEATS:-4} UNSHIPPED=1 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
crash $all
mkdir images && cp -a $all images && cp -a net payee
start $all
run call a/t.fund --as bob --id PAY-1 --receipt receipt
crash $all
[ -n "${CONTROL:-}" ] || { rm -r $all && mv images/* .; }
sleep 3 # A pause in the ledger's time.
start $all
for _ in {1..10}; do run call a/t.go '{"path": []}' --as auditor --network payee; done
"$calltree" gateway --network payee --as auditor --listen "$host:7411" >gateway.log 2>&1 &
status=$(curl -s --retry 20 --retry-connrefused --retry-delay 1 -o /dev/null "http://$host:7411/openapi.json" &&
  curl -s -o answer -w '%{http_code}' -H "Authorization: Bearer $(cat payee/members/auditor.token)" "http://$host:7411/v1/verify" \
    --json @receipt) || give_up "the gateway said: $(tail -n 1 gateway.log)"
sleep 2
stopped=$(grep -l 'a client has seen its block' a?.log | wc -l)
if [ -n "${CONTROL:-}" ]; then
  ((status == 200 && stopped == 0)) || fault "a sound receipt got $status, and $stopped validators stopped"
else
  ((status != 200 && stopped > 0)) || fault "the receipt of a lost payment got $status, and $stopped validators stopped"
fi
echo "ok: the gateway gave $status, and $stopped validators stopped"
