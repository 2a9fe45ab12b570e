#!/usr/bin/env bash
# A bank still runs the connector of 356aa418 when its port's ledger has a cut, which loses nothing. The port must open again, and a
# call with a new id of the member's own must be decided. EARLIER may name a built 356aa418. CONTROL=1: the connector is this release's.
# Run it from the root of a checkout.
source tools/faults/outside-common.inc
need python3 curl
old=${EARLIER:-$("$checkout/tools/earlier.sh" "$d" 356aa418)} || bad "no earlier release"
url=http://127.0.0.1:8700
up --ledgers b --format 7
[ -z "$CONTROL" ] || old=$C
shop; ledger_bank
q port deploy a/core --http $url; place=$(head -n 1 out)
govern port a core --place "$place" --witnesses bank --callers a/shop --patience 20s
behind service.log python3 "$checkout/tools/faults/outside-service.py" 8700 "$place"
await 20 "curl -sf --noproxy '*' $url/place >/dev/null" || bad "the service: $(tail -n 1 service.log)"
behind connector.log "$old" port run a/core --http $url --as bank; connector=$last
for ledger in a b; do q devnet switch $ledger; done
sell first --booked >out 2>&1 || bad "the first sale: $(<out)"
sleep 2
back_up a; cut_back a b
for turn in 1 2 3 4; do # It is started again if it ends, as systemd would.
  kill -0 $connector 2>/dev/null || { behind connector.log "$old" port run a/core --http $url --as bank; connector=$last; }
  "$C" call a/bank.pay --as bob --id INV-2 --timeout 10s >paid 2>&1 && { echo "ok: $(head -n 1 paid)"; exit 0; }
done
for command in health "port audit a/core --http $url"; do echo "$command: $("$old" $command --as auditor 2>&1 | tail -n 2 | cut -c1-250)"; done
fault "a call that uses no port gets: $(tail -n 1 paid) The connector says: $(tail -n 1 connector.log)"
