#!/usr/bin/env bash
# A run with made ids is cut short between two equal payments, and the paid lines are taken out of its file.
# The unpaid one must not pass for its twin.
source "$(dirname "$0")/bank.inc"

up --ledgers a,b --members x
bank a
bank b
{
  printf '%s\n' method,payee,amount,remark:skip 'a/bank.pay,alice,500,rent of flat 1'
  seq -f 'b/bank.pay,bob,%g,other' 400
  echo 'a/bank.pay,alice,500,rent of flat 2'
} >payments.csv
sealed() { "$calltree" batch "$1" --name a/x/march --seal; }
"$calltree" batch payments.csv --rows 402 --sum amount=81200 --name "$(sealed payments.csv)" --parallel 1 --json >first.jsonl &
for _ in {1..300}; do [[ $(balance alice) == 500 ]] && break || sleep 0.05; done
kill -TERM $!
wait $!
head -n 1 first.jsonl | grep -q '"outcome":"committed"' && tail -n 1 first.jsonl | grep -q not_sent || give_up "not cut short"
grep '"outcome":"committed"' first.jsonl | sed 's/^{"line":\([0-9]*\),.*/\1d/' >paid.sed
[[ -z ${CONTROL:-} ]] || : >paid.sed
sed -f paid.sed payments.csv >rest.csv
pay rest.csv $(awk -F, 'NR > 1 {sum += $3} END {print NR - 1, sum}' rest.csv) --name "$(sealed rest.csv)" >second.txt 2>err
code=$?
! grep -q 'your figures' err || give_up "$(cat err)"
((code != 0 || $(balance alice) == 1000)) || fault "both rents were reported as committed, and one was paid"
echo "The second run exits with $code."
