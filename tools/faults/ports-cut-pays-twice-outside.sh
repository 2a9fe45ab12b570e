#!/usr/bin/env bash
# A cut of a port's ledger loses a sale that the database has booked. The member follows the manual, and sends the sale again under
# its id. The audit must name that payment, and after the repair the sale must be split, and paid for once.
# TIMER=1 has a timer make the sale, so that nobody sends anything again. CONTROL=1 takes the backup after the sale.
# OWN=1 gives the port a contract of its own.
source "$(dirname "$0")/outside-common.inc"
need jq
new_database; bank_tables
sql -c "insert into accounts values ('@a:shop', '@a:shop', 1000000)"
up --ledgers b
cat >shop.star <<'END'
def sell(ctx, title):
    ctx.insert("title/" + title, {})
    ctx.call("a/core.pay", {"from": ctx.submitter, "to": "bob", "amount": 100})
def plan(ctx, title, wait):
    ctx.schedule(title, ctx.time_ms + wait, "sell", {"title": title})
method(sell, takes = {"title": str}, any_member = True)
method(plan, takes = {"title": str, "wait": int}, any_member = True)
END
q devnet deploy a shop.star
if [ -z "${OWN:-}" ]; then
  database_port postgres://
else
  cat >core.star <<'END'
def pay(ctx, to, amount):
    return ctx.ask("pay", {"from": ctx.submitter, "to": to, "amount": amount})
method(pay, takes = {"to": str, "amount": int}, called_by = ["a/shop"])
END
  sed -i 's/"from": ctx.submitter, //' shop.star
  q devnet deploy a core.star; q devnet deploy a shop.star
  q port deploy a/core --postgres postgres://
  govern port a core --place "$(head -n 1 out)" --witnesses bank
fi
behind connector.log "$C" port run a/core --postgres postgres:// --as bank
sale() { "$C" call a/shop.sell "{\"title\": \"$1\"}" --id "$1" --as alice --booked --patience 60s --timeout 90s >out 2>&1; }
paid() { sql -c "select balance from accounts where name = 'bob'"; }
audit() { "$C" port audit a/core --postgres postgres:// --as auditor --json 2>err | head -n 1 >audit.json; }

sale first || bad "the first sale: $(<out)"
[ -z "$TIMER" ] || q call a/shop.plan '{"title": "second", "wait": 15000}' --as alice
sleep 1
[ -n "$CONTROL" ] || back_up a
[ -n "$TIMER" ] || sale second || bad "the second sale: $(<out)"
await 60 '[ "$(paid)" = 200 ]' || bad "the second sale was not paid for"
order=$(sql -c "select replace(id::text, '-', '') from calltree_holds where state = 'confirmed' order by id desc limit 1")
[ -z "$CONTROL" ] || { sleep 2; back_up a; }
cut_back a b

await 60 'audit; [ -s audit.json ]' || bad "the audit: $(<err)"
cat audit.json
! grep -q "$order" audit.json || govern port-repair a core --forgotten audit.json
lost=$(jq -r '.lost // empty' audit.json)
[ -z "$lost" ] || govern port-repair a core --lost "$lost"
if [ -n "$TIMER" ]; then
  "$C" propose timers a --out timers.proposal >out 2>&1 && q devnet approve timers.proposal && q enact timers.proposal
  await 60 '"$C" timers a --as auditor 2>&1 | grep -q "^0 timers"'
  sleep 3
else
  if [ -n "${OWN:-}" ] && [ -z "$CONTROL" ]; then # The audit cannot tell which deal that was, so the operators must.
    await 60 'audit; jq -e ".stopped | not" audit.json >/dev/null' || fault "the port stays stopped"
    "$C" call a/shop.sell '{"title": "second"}' --id second --as alice --patience 2s >out 2>&1
    grep -q 'may have carried out' out || fault "before its deal is named, the sale gets: $(<out)"
    ! "$C" health --as auditor >health 2>&1 && grep -q all-named health || fault "health says: $(<health)"
    govern port-repair a core --paid a/alice/second --all-named
  fi
  sale second; echo "Sending it again ends with $?: $(head -n 1 out)"
fi
audit; cat audit.json
"$C" events a --as auditor --everyone >events 2>&1; named=$?
"$C" health --as auditor >health 2>&1; healthy=$?
[ "$(paid)" = 200 ] && { [ -n "$CONTROL" ] || [ $named = 8 ]; } && jq -e .reconciles audit.json >/dev/null ||
  fault "bob was paid $(paid) for two titles of 100, events ends with $named, and health ends with $healthy"
echo "ok: each title was paid for once"
