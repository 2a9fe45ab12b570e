# A receipt of the first lost block made a later recovery call sound sources forged

**Found by** a tester. e06120f6 has it too.

**How it showed.** After a cut, `recover --receipts` said that another block had been certified, or that the checkpoint was forged. `--accept-damage` then lost a payment that the backup had.

**Cause.** A cut has the height and the epoch of the first block that it loses, so that block's certificate passed for the cut's.

**Fix.** Recovery takes no header that is beyond a cut, by the rule that `verify` uses. It costs nothing.

**Tests.** `TestTheFirstBlockThatACutLostIsNotTakenForTheCut` and `tools/faults/lost-receipt-condemns-sound-backup.sh`.
