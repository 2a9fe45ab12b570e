#!/usr/bin/env bash
# A file is paid on ledger a. Its submitter's new key has been enacted only on b when the file is sent there under the same name.
# Ledger a is up, and turns the key down. The file must not be paid again. CONTROL=1 enacts the key on both.
source "$(dirname "$0")/bank.inc"
up --ledgers a,b --members x --seats 4 --scheme ed25519
bank a
bank b
printf 'payee,amount\nalice,5\nbob,7\n' >payroll.csv
send() { "$calltree" batch payroll.csv --method "$1/bank.pay" --rows 2 --sum amount=12 --name a/x/march; }
must send a
must "$calltree" member init x new
for l in b ${CONTROL:+a}; do
  must "$calltree" propose key $l new/members/x.json --as auditor --out $l.proposal
  must "$calltree" devnet approve $l.proposal
  must "$calltree" enact $l.proposal
done
must cp new/members/x.key net/members/x.key
send b 2>notes
code=$?
cat notes
must "$calltree" read b/bank/alice --as x
[[ $(cat out) == 0 ]] || fault "the file was paid again with exit code $code"
echo "ok: the run exited with $code, and paid nothing"
