#!/usr/bin/env bash
# A lone ledger is restored from old images, which loses the sale LOST after the bank has paid it. Before its connector is back, a
# member sends the sale NEW, which draws the same order id. The operators cut, audit and repair by the manual, and both sales are
# sent again under their ids. Each must be paid once. BLIND=1: the connector's folder is restored too, and it runs while NEW is sent.
# CONTROL=1: NEW is first sent after the repair. It needs PostgreSQL's programs and jq. Run it from the root of a checkout.
source tools/faults/outside-common.inc
need jq; new_database; bank_tables; sql -c "insert into accounts values ('carol', 'carol', 0)"
up; shop; database_port postgres://
connect() { behind connector.log "$C" port run a/core --postgres postgres:// --as bank "$@"; connector=$last; }
audit() { "$C" port audit a/core --postgres postgres:// --as auditor --json 2>err | head -n 1 >audit.json; }
paid() { sql -c "select balance from accounts where name = '$1'"; }
connect
sell FIRST --booked --patience 60s --timeout 90s >out 2>&1 || bad "the first sale: $(<out)"
q devnet kill a all; mkdir images other; cp -a net/validators/a-v? images; tar -C net --exclude ./validators -c . 2>/dev/null | tar -C other -x
q devnet recover a
sell LOST --booked --patience 60s --timeout 90s >out 2>&1 || bad "the second sale: $(<out)"
q devnet kill a all; kill $connector; wait $connector
for v in images/*; do rm -r net/validators/${v##*/}; cp -a $v net/validators; done; sleep 3
q devnet recover a
[ -z "$BLIND" ] || connect --network other
[ -n "$CONTROL" ] || { PAYEE=carol sell NEW --network other --booked --timeout 15s >out 2>&1; echo "NEW: $(head -n 1 out)"; }
[ -z "$BLIND" ] || kill $connector
connect; sleep 10 # It shows the ledger a lost block.
"$C" devnet kill a all &>out; kill $connector 2>/dev/null
q recover net/validators/a-v? --cut a.cut; q devnet recover a; q accept a.cut --none
connect
q propose reopen a --validator net/validators/a-v0 --out reopen.proposal --timeout 2m; q devnet approve reopen.proposal; q enact reopen.proposal
sleep 10; audit; echo "The audit: $(jq -c '.findings | map({kind, id, text})' audit.json)"
if grep -q forgotten audit.json; then govern port-repair a core --forgotten audit.json; fi
for id in $(jq -r '.findings[] | select(.kind == "split" and .id) | .id' audit.json); do govern port-repair a core --confirm $id; done
await 30 'audit; jq -e ".reconciles and (.stopped | not)" audit.json >/dev/null' || echo "The port stays stopped."
sell LOST --booked --patience 20s --timeout 30s >out 2>&1; lost=$?
PAYEE=carol sell NEW --booked --patience 20s --timeout 30s >out 2>&1; new=$?
audit; said="Sent again, LOST exits with $lost and NEW with $new. The audit reconciles: $(jq .reconciles audit.json)."
[ "$(paid bob)" = 200 ] || fault "bob was paid $(paid bob) for two titles of 100, and carol $(paid carol) for one. $said"
[ "$new/$(paid carol)" != 8/0 ] || fault "NEW was never paid, and is called split. $said"
echo "ok: nothing was paid twice. $said"
