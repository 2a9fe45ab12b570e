#!/usr/bin/env bash
# A file with a misnamed column is sent while its ledger is full, so that its rehearsal is refused. Its ids must stay unused.
source "$(dirname "$0")/bank.inc"

up --ledgers a,b --members x,y
bank a
cat >far.star <<'END'
def go(ctx):
    return ctx.call("b/far.back")
def back(ctx):
    return {}
method(go, any_member = True)
method(back, called_by = ["a/far"])
END
must "$calltree" devnet deploy a far.star
must "$calltree" devnet deploy b far.star
must "$calltree" propose limits a --trees 16 --out limits.proposal
must "$calltree" devnet approve limits.proposal
must "$calltree" enact limits.proposal
{ echo id,payee,amount; seq -f INV-%g,alice,1 20; } >payments.csv
sed 1s/amount/sum/ payments.csv >wrong.csv
if [[ -z ${CONTROL:-} ]]; then # Calls that wait for a distant ledger fill a's places, and x's share of them.
  must "$calltree" devnet delay 1500 ledgers
  sleep 6
  for member in y x; do
    { echo id; seq -f "$member-%g" 8; } >$member.csv
    "$calltree" batch $member.csv --method a/far.go --name a/$member/far --rows 8 >/dev/null 2>&1 &
  done
  for _ in {1..200}; do
    "$calltree" call a/bank.pay '{"payee":"bob","amount":1}' --as x --dry-run --patience 0 >out 2>&1 || break
    sleep 0.05
  done
  grep -q overloaded out || give_up "the ledger did not fill"
fi
"$calltree" batch wrong.csv --method a/bank.pay --name a/x/payments --rows 20 --sum sum=20 >/dev/null
pay payments.csv 20 20 --name a/x/payments >/dev/null
code=$?
((code != 6)) || fault "a file that never passed a rehearsal was sent, and its ids are used up"
((code != 2)) || give_up "the corrected file was refused"
echo "The corrected file exits with $code."
