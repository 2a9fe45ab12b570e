#!/usr/bin/env bash
# A file is paid on one ledger, which then goes down. Sent to another under the same name, it must not be paid again.
# CONTROL=1: the first ledger stays up.
source "$(dirname "$0")/bank.inc"

up --ledgers a,b --members x --seats 4 --scheme ed25519
bank a
bank b
printf 'payee,amount\nalice,100\n' >march.csv
must pay march.csv 1 100 --name b/x/march --method b/bank.pay
[[ -n ${CONTROL:-} ]] || must "$calltree" devnet kill b all
pay march.csv 1 100 --name b/x/march >moved 2>&1
paid=$(balance alice) || give_up "the balance cannot be read"
[[ $paid == 0 ]] || fault "the file is paid twice, and alice has $paid on the second ledger"
echo "ok: $(tail -n 1 moved)"
