#!/usr/bin/env bash
# Next month's payroll is sent with last month's name. Its equal lines must not pass for paid.
source "$(dirname "$0")/bank.inc"

up --ledgers a --members x
bank a
printf '%s\n' payee,amount ann,1000 ben,2000 cat,3000 >march.csv
printf '%s\n' payee,amount ann,1000 ben,2000 cat,3100 >april.csv
must pay march.csv 3 6000 --name a/x/payroll
sleep 5
pay april.csv 3 6100 --name "a/x/payroll${CONTROL:+-april}" --csv outcomes.csv
code=$?
((code != 0 || $(balance ann) == 2000)) || fault "both months' files exit with 0, and ann has $(balance ann)"
echo "The second file exits with $code."
