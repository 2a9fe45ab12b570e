#!/usr/bin/env bash
# The example's HTTP bank is backed up while deals that later fail hold the buyer's money. Then she pays with it. The bank is restored, and
# the operators follow "After a restore": one repair with --again, and --cancel for each orphan. The ledger lists the cancels and the try
# together, and the connector sends them side by side. A try that gets there first is `busy`, for good. It is a race, so there are up
# to eight rounds. It needs python3 and jq. CONTROL=1: the orphans are cancelled by an earlier proposal.
source "$(dirname "$0")/ports-common.inc"
need python3 jq; up --ledgers a,b --members buyer,seller,bank --scheme ed25519
(umask 077; echo a-token-of-some-length >token)
system=(a/core --http http://127.0.0.1:9000 --token-file token)
q port deploy "${system[@]}"; place=$(head -n 1 out)
govern port a core --place "$place" --witnesses bank --callers a/shop
cat >shop.star <<'END'
def buy(ctx, price, to = "seller", insured = False):
    ctx.call("a/core.pay", {"from": ctx.submitter, "to": to, "amount": price})
    if insured:
        ctx.call("b/policy.issue", {})
method(buy, takes = {"price": int, "to": str, "insured": bool}, any_member = True)
END
q devnet deploy a shop.star
start_bank() { : >bank.log; behind bank.log python3 "$checkout/examples/ports/service.py" bank.db 9000 token "$place"; service=$last
  await 20 'grep -q http bank.log' || bad "the bank: $(tail -n 1 bank.log)"; }
ask() { python3 -c "import sqlite3, sys; print(*(v for row in sqlite3.connect('bank.db').execute(sys.argv[1]) for v in row))" "$1"; }
held() { ask "select count(*) from holds where state = 'held'"; }
audit() { "$C" port audit "${system[@]}" --as bank --json >audit.json 2>err; }
start_bank; behind connector.log "$C" port run "${system[@]}" --as bank
# back_up_and_pay backs the bank up while deals that fail on b hold the buyer's money. She then pays with all of it.
back_up_and_pay() { # ID
  rm -f backup.db; : >failing.log; q devnet delay 1200 ledgers
  for n in $(seq 12); do behind failing.log "$C" call a/shop.buy '{"price": 400, "insured": true}' --as buyer --patience 0; done
  await 8 '(($(held) >= 8))' || bad "the holds: $(held) $(tail -n 2 failing.log)"
  ask "vacuum into 'backup.db'" >/dev/null
  await 30 '[ "$(grep -o calltree: failing.log | wc -l) $(held)" = "12 0" ]' || bad "the holds have not ended"
  q devnet delay 0 ledgers; q call a/shop.buy '{"price": 4800}' --as buyer --id "$1" --booked
}
restore() { kill $service; wait $service 2>/dev/null; cp backup.db bank.db; start_bank; sleep 4; }
orphans() { audit; jq -r '.findings[]? | select(.kind == "orphan") | "--cancel " + .id' audit.json; }
cancel() { [ $# = 0 ] || { govern port-repair a core "$@"; await 20 '[ "$(held)" = 0 ]'; sleep 2; }; audit; }
paid() { [ "$(ask "select balance from accounts where name = 'seller'")" = 5000 ]; }
unpaid() { # ID
  audit; "$C" propose port-repair a core --again audit.json --out again.proposal >again 2>&1
  "$C" status a "$1" --as buyer >out 2>&1; code=$?
  fault "${2:-} The accounts are: $(ask "select name, balance from accounts"), with $(held) holds. Status ends with $code." \
    "The audit says: $(jq -r '.findings[].text' audit.json). Another repair: $(tail -n 1 again)"
}
q call a/shop.buy '{"price": 200}' --as buyer --booked
for round in $(seq 8); do
  back_up_and_pay "sale-$round"; restore; cancels=$(orphans)
  [ -n "$cancels" ] || bad "no orphans in round $round"
  [ -z "$CONTROL" ] || { cancel $cancels; cancels=; }
  govern port-repair a core --again audit.json $cancels
  await 15 'paid && audit' || unpaid "sale-$round" "Round $round."
  sleep 4; q call a/shop.buy '{"price": 4800, "to": "buyer"}' --as seller --booked --patience 30s
done
echo "ok: the seller has been paid again after each of $round restores"
