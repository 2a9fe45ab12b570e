#!/bin/bash
# A file of 100 payments in JSON Lines is cut after 4096 bytes, which is between two lines. With no --rows, batch sends what is
# left and exits with 0. CONTROL=1: the file is whole.
source "$(dirname "$0")/bank.inc"
up --ledgers a --members x
bank a
for n in $(seq 100); do printf '{"id":"INVOICE-%06d","args":{"payee":   "alice","amount":10}}\n' $n; done >whole.jsonl
if [ -n "$CONTROL" ]; then cp whole.jsonl sent.jsonl; else head -c 4096 whole.jsonl >sent.jsonl; fi
[ -z "$(tail -c 1 sent.jsonl)" ] || give_up "the cut is not between lines"
send() { "$calltree" batch "$@" --method a/bank.pay --name a/x/invoices </dev/null >out 2>&1; }
send sent.jsonl; code=$?; tail -1 out
paid=$(balance alice)
case ${paid:-0} in
0) send whole.jsonl --rows 100 --sum amount=1000 && [ "$(balance alice)" = 1000 ] || give_up "the whole file with its figures: $(tail -2 out)"
  echo "ok: nothing is sent without figures" ;;
1000) echo "ok: all 100 were paid" ;;
*) fault "$((paid / 10)) of 100 payments were sent from a file that was cut short, and batch exited with $code" ;;
esac
