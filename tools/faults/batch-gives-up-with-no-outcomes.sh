#!/usr/bin/env bash
# A run that gives up while its ledger is down must report every line, in place of the outcomes of an earlier run.
source "$(dirname "$0")/bank.inc"

up --ledgers a --members x
bank a
printf '%s\n' id,payee,amount MON-1,alice,100 >monday.csv
{ echo id,payee,amount; seq -f TUE-%g,bob,1 2000; } >tuesday.csv
must pay monday.csv 1 100 --csv outcomes.csv
must "$calltree" devnet kill a all
pay tuesday.csv 2000 2000 --csv outcomes.csv --timeout 5s --parallel 1
[[ $(grep -c TUE- outcomes.csv) == 2000 ]] || fault "the run gave up, and did not report its lines"
echo "Every line was reported."
