#!/usr/bin/env bash
# A file is mended and sent again, with a # before a paid row, or with the zeros of its ids gone. No row may be paid twice.
source "$(dirname "$0")/bank.inc"

up --ledgers a --members x
bank a
printf '%s\n' id,payee,amount INV-1,mill,48210 INV-2,yard,-9950 >one.csv
pay one.csv 2 38260
(($? == 3)) || give_up "no line was rejected"
printf '%s\n' id,payee,amount '#INV-1,mill,48210' INV-2b,yard,9950 >one.csv
pay one.csv 2 58160
printf '%s\n' id,payee,amount 000417,alice,73105 000418,farm,-620 >two.csv
pay two.csv 2 72485
printf '%s\n' id,payee,amount 417,alice,73105 419,farm,620 >two.csv
pay two.csv 2 73725
(($(balance mill) == 48210 && $(balance alice) == 73105)) || fault "mill has $(balance mill), and alice $(balance alice)"
printf '%s\n' id,payee,amount N/A,bob,500 N/A,bob,500 >three.csv
pay three.csv 2 1000 && (($(balance bob) != 1000)) && fault "two equal payments counted as one"
echo "Each row was paid once."
