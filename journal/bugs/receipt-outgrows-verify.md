# Receipts grew too long to be verified

**Found by** a model that followed up leads in the operator's tools.

**How it showed.** From about epoch 380, `verify` and `renew` refused every new receipt as a line of over 1 MiB.

**Cause.** A receipt has a handover of about 3 kB for each epoch, and was read with the limit of any other line. The gateway had the same limit on a body.

**Fix.** A receipt may have 256 MiB, in a file and at the gateway, which is about 90,000 epochs.

**Test.** `TestFilesThatPassBetweenParties` and the gateway's test of calls, in `cli`.
