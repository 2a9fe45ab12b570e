#!/usr/bin/env bash
# A CSV file's amounts are decimals as a European spreadsheet writes them, such as 12,50. It must need its sum.
# CONTROL=1: they have a point.
source "$(dirname "$0")/bank.inc"
up --ledgers a --members x --seats 4 --scheme ed25519
printf 'def pay(ctx, amount):\n    ctx.insert(ctx.id, amount)\nmethod(pay, takes = {"amount": str}, any_member = True)\n' >desk.star
must "$calltree" devnet deploy a desk.star
mark=,
[[ -z ${CONTROL:-} ]] || mark=.
printf 'id;amount:text\nINV-1;12%s50\nINV-2;7%s25\n' $mark $mark >payments.csv
"$calltree" batch payments.csv --method a/desk.pay --name a/x/payments --rows 2 >out 2>&1 </dev/null && fault "sent with no sum: $(tail -n 1 out)"
"$calltree" batch payments.csv --method a/desk.pay --name a/x/payments --rows 2 --sum amount=19.75 >out 2>&1 || fault "not sent with its sum: $(head -n 1 out)"
echo "ok: $(tail -n 1 out)"
