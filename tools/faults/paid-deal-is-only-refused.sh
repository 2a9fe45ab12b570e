#!/usr/bin/env bash
# Cuts of both a deal's root and its port's ledger lose a sale that the database has booked. After the repair the sale is sent
# again. It must not be paid twice, and the call, its status, the root's history and the explorer must all say that it is split.
source "$(dirname "$0")/outside-common.inc"
need jq curl
new_database; bank_tables
up --ledgers b
cat >shop.star <<'END'
def sell(ctx, title):
    ctx.insert("title/" + title, {})
    ctx.call("a/core.pay", {"from": ctx.submitter, "to": "bob", "amount": 100})
method(sell, takes = {"title": str}, any_member = True)
END
q devnet deploy b shop.star
database_port postgres:// --callers b/shop
behind connector.log "$C" port run a/core --postgres postgres:// --as bank
sale() { "$C" call b/shop.sell "{\"title\": \"$1\"}" --id "$1" --as alice --booked --patience 60s --timeout 90s >out 2>&1; }
audit() { "$C" port audit a/core --postgres postgres:// --as auditor --json 2>err | head -n 1 >audit.json; }

sale first || bad "the first sale: $(<out)"
for ledger in a b; do back_up $ledger; mv backup.tar.gz $ledger.tar.gz; done
sale second || bad "the second sale: $(<out)"
for ledger in a b; do q devnet kill $ledger all; done
for ledger in a b; do
  rm -r net/validators/$ledger-v?/data
  q recover net/validators/$ledger-v? --from $ledger.tar.gz --cut $ledger.cut
  q devnet recover $ledger
  q accept $ledger.cut --none
done
q propose cut @all a.cut b.cut --out accept; q devnet approve accept; q enact accept
for ledger in a b; do
  q propose reopen $ledger --validator net/validators/$ledger-v0 --out $ledger.proposal --timeout 2m
  q devnet approve $ledger.proposal; q enact $ledger.proposal
done
await 60 'audit; grep -q forgotten audit.json' || bad "the audit: $(cat err audit.json)"
govern port-repair a core --forgotten audit.json

sale second; called=$?; cat out
"$C" status b second --as alice >status 2>&1; asked=$?; cat status
"$C" events b --as alice >events 2>&1; listed=$?; grep second events
behind explorer.log "$C" explorer --as auditor
await 20 'grep -qs ^Explorer explorer.log' || bad "the explorer: $(<explorer.log)"
curl -s --noproxy '*' "$(awk '/^Explorer/ {print $2}' explorer.log)find?id=second&patient" >found; cat found
paid=$(sql -c "select balance from accounts where name = 'bob'")
[ "$paid" = 200 ] || fault "bob was paid $paid for two titles of 100"
[ "$called $asked $listed" = "8 8 8" ] || fault "call, status and events end with $called, $asked and $listed"
grep -qi split found && ! grep -q port_paid found || fault "the explorer says $(<found)"
echo "ok: the sale was paid for once, and is split wherever it is shown"
