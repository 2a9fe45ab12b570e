#!/usr/bin/env bash
# A file is sent for a version of its contract that is not active. Its ids must stay unused.
source "$(dirname "$0")/bank.inc"

up --ledgers a --members x
bank a
{ echo id,payee,amount; seq -f INV-%g,alice,1 50; } >payments.csv
pay payments.csv 50 50 --contract-version 2 >/dev/null
pay payments.csv 50 50 --contract-version 1 >/dev/null || fault "the corrected run exits with $?"
echo "The corrected run has paid $(balance alice) of 50."
