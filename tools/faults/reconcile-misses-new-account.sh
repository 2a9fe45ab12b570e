#!/usr/bin/env bash
# The example reconcile.py must book a payment into an account that was opened since its last run.
source "$(dirname "$0")/bank.inc"

up --accounts 80 --cargoes 10
gateway inst02
reconcile() { PYTHONDONTWRITEBYTECODE=1 python3 "$root/examples/payments/reconcile.py" "$url" token books.db "$@"; }
must reconcile
must "$calltree" call cash/bank.open_account '{"account":"inst02:9000"}' --as inst02
printf '%s\n' id,payer,payee,amount,currency INV-1,inst01:0,inst02:9000,125000,USD >payments.csv
must "$calltree" batch payments.csv --method cash/bank.transfer --name cash/inst01/payments --rows 1 --sum amount=125000
reconcile
reconcile payments.csv || fault "a payment that committed is not in the books"
