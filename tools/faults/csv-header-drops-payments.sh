#!/usr/bin/env bash
# The first row of a file has a quote that is not closed. It must be paid whole, or refused.
source "$(dirname "$0")/bank.inc"

up --ledgers a --members x
bank a
printf '%s\n' 'id,payee,amount,"note:skip' p1,bob,100, p2,bob,200, 'p3,bob,300,"rent, March"' p4,bob,400, >payments.csv
for figures in '4 1000' '1 400'; do
  pay payments.csv $figures && (($(balance bob) != 1000)) && fault "bob has $(balance bob) of 1000"
done
echo "The file was paid whole, or refused."
