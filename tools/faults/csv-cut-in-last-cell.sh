#!/bin/bash
# A CSV file of payments loses its last two bytes, so the last payee inst02:12 becomes inst02:1. Its count and sum are still those
# that the sender states, and batch pays the wrong account. CONTROL=1: the file is whole.
source "$(dirname "$0")/bank.inc"
up --ledgers a --members x
bank a
must "$calltree" call a/bank.pay '{"payee": "inst02:1", "amount": 1}' --as x
printf 'id,amount,payee\nINV-1,100,inst02:7\nINV-2,5000,inst02:12\n' >whole.csv
if [ -n "$CONTROL" ]; then cp whole.csv sent.csv; else head -c -2 whole.csv >sent.csv; fi
send() { pay "$1" 2 5100 </dev/null >out 2>&1; }
send sent.csv; first=$?; cat out
echo "Then the whole file:"
send whole.csv; second=$?; cat out
wrong=$(($(balance inst02:1) - 1)) right=$(balance inst02:12)
[ "${wrong:-0}" = 0 ] || fault "the file that was cut short exited with $first and paid $wrong to inst02:1. The whole file then exited with $second, and inst02:12 has ${right:-0}"
[ "$right" = 5000 ] || give_up "the whole file was not paid: $(tail -2 out)"
echo "ok: only inst02:12 was paid"
