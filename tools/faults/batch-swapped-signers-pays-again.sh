#!/usr/bin/env bash
# A file that two members sign is paid under a name. It is sent again under that name with the same two signers in the other order,
# and must pay nothing. CONTROL=1 keeps the order.
source "$(dirname "$0")/bank.inc"
up --ledgers a --members x,y --seats 4 --scheme ed25519
bank a
printf 'payee,amount\nalice,5\nbob,7\n' >payroll.csv
send() { "$calltree" batch payroll.csv --method a/bank.pay --as "$1" --rows 2 --sum amount=12 --name a/x/march; }
must send x,y
[[ -n ${CONTROL:-} ]] && again=x,y || again=y,x
send $again
code=$?
must balance alice
[[ $(cat out) == 5 ]] || fault "the second run exited with $code, and alice has $(cat out) in place of 5"
echo "ok: the second run exited with $code, and paid nothing"
