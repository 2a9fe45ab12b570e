# A ledger that was put back added its second history to its backup

**Found by** a tester of the [fix](machines-put-back-with-marks.md).

**How it showed.** The shipper started 50 s after the others. The ledger stopped, but `recover --cut` then called the backup damaged.

**Cause.** The shipper went on as soon as it had read the backup's last certificate, which its validator checks up to 400 ms later.

**Fix.** It ships log, history and checkpoints only as far as its validator has checked its blocks against that certificate.

**Cost.** The first shipment after a start is up to 600 ms later. A clean stop within that time still ships everything, as does a shipper with only a public key.

**Tests.** `TestNoBlockIsAddedToAShelfBeforeItIsReleased` and `tools/faults/put-back-ledger-spoils-backup.sh`.
