#!/usr/bin/env bash
# The link between two followers drops every full-sized packet, as a tunnel with too small an MTU does. Their pings are small and
# pass. Either `health` must name that link, or the ledger must go on through the restart that `health` allows.
# CONTROL=1 drops nothing. ENGINE chooses the engine.
. "${REPORTED:-../shared/faults}/at-b4049aa6/scripts/ops-common.inc"
found a
l=$(leader a)
set -- $(seats a | grep -vx $l)
[ -n "$CONTROL" ] || { drop $1 input ip saddr ${ip[$2]} meta length gt 1400; drop $2 input ip saddr ${ip[$1]} meta length gt 1400; }
pay() { "$C" call a/t.go "{\"path\":[],\"pad\":\"$(head -c 3000 /dev/urandom | base64 -w0)\"}" --as bob "$@" >out 2>&1; }
for _ in {1..30}; do
  pay || bad "a call said: $(tail -n 1 out)"
  sleep 1
done
"$C" health a --as auditor >out 2>&1 || { grep "link between" out && echo "ok: health names the link" && exit 0; bad "$(cat out)"; }
stop $l
pay --timeout 40s --patience 40s || fault "health passed 30 s after the link narrowed. With $l stopped, no call committed in 40 s"
echo "ok: the ledger goes on"
