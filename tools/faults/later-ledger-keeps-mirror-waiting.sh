#!/bin/bash
# The ledger cash joins trade, is lost for good, and is expelled. The ledger fx then joins, and never registers cash.
# A mirror must go on without cash, as it did before fx joined. CONTROL=1: fx does not join.
source "$(dirname "$0")/user-common.inc"
database
cat >book.star <<'X'
def local(ctx):
    ctx.append("invoices", {"id": ctx.id})
def may_read(member, key):
    return True
method(local, any_member = True)
X
up --ledgers trade --members bank --scheme ed25519
q devnet deploy trade book.star
q call trade/book.local '{}' --as bank
q describe trade --as auditor
for m in bank auditor; do
  printf '{"name": "%s", "public_key": "%s"}\n' $m "$(awk -v m=$m '$2 == m {print $3}' out | tr a-f A-F | basenc -d --base16 | base64)" >$m.json
done
port=28000
# joins LEDGER leaves its validators' process ids in $seats.
joins() { local l=$1 n; seats=
  for n in 0 1 2 3; do port=$((port + 2))
    q validator init $l$n --name $l$n --ledger $l --ledger-genesis $l.pb --peer-address 127.0.0.1:$port --api-address 127.0.0.1:$((port + 1))
  done
  printf 'members = ["bank.json"]\nauditors = ["auditor.json"]\n[[ledger]]\nname = "%s"\nvalidators = [%s]\n' $l "$(printf "\"$l%d/public.json\"," 0 1 2 3)" >plan.toml
  q genesis assemble --joining plan.toml $l.pb
  for n in 0 1 2 3; do cp net/genesis.pb $l.pb $l$n/; start $l$n.log validator $l$n; seats+=" $last"; done
  mkdir -p net/ledgers; cp $l.pb net/ledgers/
  for _ in {1..10}; do rm -rf joining; "$C" propose ledger @all $l.pb --as auditor --out joining >out 2>&1 && break; sleep 1; done
  q devnet approve joining/trade.proposal
  for n in 0 1 2; do q approve joining/$l.proposal --validator $l$n; done
  q enact joining
}
joins cash
q mirror --as bank --postgres "$DB" --once
{ kill -KILL $seats; wait $seats; } 2>/dev/null
govern expel trade cash
timeout 60 "$C" mirror --as bank --postgres "$DB" --once >out 2>&1 || bad "the mirror, before fx joins: $(cat out)"
[ -n "${CONTROL:-}" ] || joins fx
timeout 40 "$C" mirror --as bank --postgres "$DB" --once >once.log 2>&1 & once=$!
start mirror.log mirror --as bank --postgres "$DB" --schema fresh
wait $once; code=$?
records() { sql -c "select count(*) from fresh.records where key like 'trade/%'"; }
((code)) || for _ in {1..60}; do (($(records))) && break; sleep .5; done
(($(records) && !code)) && { echo "ok: both mirrors go on"; exit 0; }
said="after 40 s the new mirror has $(records) of trade's records, and --once ended with $code (124 is killed). It says: $(cat mirror.log)"
if [ -n "${WAYOUT:-}" ]; then
  "$C" health --as auditor | cut -c1-150; "$C" propose expel fx cash --as auditor --out e; for n in 0 1 2; do "$C" approve e --validator fx$n; done; "$C" enact e; sleep 10; cat mirror.log
fi
fault "$said"
