# The gateway passed the receipt of a payment that a put-back ledger had lost

**Cause.** It only looked for a cut. Only the command `verify` showed the receipt's certificate to the validators.

**Fix.** Both of the gateway's checks of a receipt show it too.

**Test.** `tools/faults/gateway-passes-put-back-receipt.sh`.
