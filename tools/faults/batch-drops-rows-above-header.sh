#!/usr/bin/env bash
# A file is sorted with its header, which lands among the payments. It must be paid whole, or refused.
source "$(dirname "$0")/bank.inc"

up --ledgers a --members x
bank a
printf '%s\n' id,payee,amount,remark:skip INV-1,alice,100, INV-2,alice,200, po-3,bob,300,urgent >payments.csv
[[ -n ${CONTROL:-} ]] || LC_ALL=C sort -o payments.csv payments.csv
# The second figures are those of a sender who only counts what is below the header.
for figures in '3 600' '1 300'; do
  pay payments.csv $figures && (($(balance alice) != 300)) && fault "two payments were passed over"
done
echo "The file was paid whole, or refused."
