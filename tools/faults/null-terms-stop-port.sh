#!/usr/bin/env bash
# The example's service keeps no terms in its listing, and says so with "terms": null, as most JSON libraries write an empty field.
# Nothing is lost or restored. Sales go on while the connector is restarted, and `port audit` is run. Every audit must reconcile, and the port
# must not stop. CONTROL=1 leaves the field out. CONNECTOR may name another program for `port run` and `port audit`. Run it from the root of a checkout.
source tools/faults/operator-common.inc
need jq python3 curl
found a
cat >shop.star <<'END'
def buy(ctx):
    ctx.call("a/core.pay", {"from": "buyer", "to": "seller", "amount": 1})
method(buy, takes = {}, any_member = True)
END
govern contract a shop --source shop.star
open_bank a a/shop
crash service connector; field=', "terms": None'; [ -z "${CONTROL:-}" ] || field=
sed -e 's/if payer not in signers:/if False:/' -e "s/\"state\": state} for/\"state\": state$field} for/" \
  -e 's/^    elif known\[0\] == "held" and verb != "try":/    elif known[0] == "held" and Path("not-yet").exists():\n        return {"state": "held"}\n&/' \
  "$checkout/examples/ports/service.py" >service.py
behind service python3 service.py bank.db 8700 token "$place"
await 20 "(echo >/dev/tcp/127.0.0.1/8700) 2>/dev/null" || bad "the service: $(<service.log)"
K=${CONNECTOR:-$C}; connect() { behind connector "$K" port run "${bank[@]}" --as bank; }; connect
q call a/shop.buy --as alice --booked --patience 30s
touch not-yet # The bank cannot confirm yet, and answers `held`, as the rules allow. That keeps one hold open.
q call a/shop.buy --as alice
"$K" port audit "${bank[@]}" --as auditor >audit.txt 2>&1; audited=$?
stop connector; connect; sleep 8
says call a/shop.buy --as alice --patience 10s --timeout 40s; sold=$?
((audited == 0 && sold == 0)) || fault "nothing was lost, but the audit ends with $audited: $(grep -m 1 differ audit.txt)." \
  "After a restart of the connector, a sale ends with $sold: $(head -n 2 out)"
ok "the audit reconciles, and sales go on"
