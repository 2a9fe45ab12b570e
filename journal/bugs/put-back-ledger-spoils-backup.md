# A ledger that was put back added its second history to its backup

**Found by** a tester of the [fix](machines-put-back-with-marks.md).

**How it showed.** The shipper started 50 s after the others. The ledger stopped, but `recover --cut` then called the backup damaged.

**Cause.** The shipper went on as soon as it had read the backup's last certificate, which its validator checks up to 400 ms later.

**Fix.** It ships nothing until its own archive has [the block with which the backup ends](../a-shipper-proves-its-chain.md).
A first fix waited for the validator's check of that certificate. That did nothing where there was no certificate to check, and gave way at a clean stop.

**Tests.** `TestNoSecondHistoryIsShippedOverTheFirst` and `tools/faults/put-back-ledger-spoils-backup.sh`.
