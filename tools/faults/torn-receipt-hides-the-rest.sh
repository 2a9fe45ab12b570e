#!/usr/bin/env bash
# An export of receipts fills its disk, and is resumed as it says. Every receipt must then verify.
# A limit on the file's size stands for the full disk.
source "$(dirname "$0")/bank.inc"

up --ledgers a --members x --scheme ed25519 --direct
bank a
{ echo id,payee,amount; seq -f P%g,bob,7 200; } >payments.csv
must pay payments.csv 200 1400
wanted=$("$calltree" events a --as x --receipts 2>/dev/null | wc -l)
((wanted >= 200)) || give_up "there are only $wanted receipts"
(
  [[ -n ${CONTROL:-} ]] || ulimit -f 40
  "$calltree" events a --as x --receipts >>kept.jsonl 2>notes
)
from=$(sed -n 's/^Resume with --from //p' notes)
[[ -n $from ]] || give_up "there is no cursor in: $(cat notes)"
"$calltree" events a --as x --receipts --from "$from" >>kept.jsonl || give_up "the second export failed"
"$calltree" verify kept.jsonl --any-outcome >verified && (($(wc -l <verified) >= wanted)) ||
  fault "verify shows $(wc -l <verified) of $wanted receipts"
echo "All $wanted receipts verify."
