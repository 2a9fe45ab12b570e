# A ledger that was put back shipped its second history over the first

**Found by** testers of the fix for [machines that were put back](machines-put-back-with-marks.md), as what that had left open.

**How it showed.** Every machine was put back, and the shipper had only a public key, or every lost block was in a damaged file. A payment committed twice.
The shipper then added the second history to the backup, and would have deleted the first. It did the same on a ledger that e06120f6 had cut.

**Cause.** The only evidence was the last certificate that the shipper could read and its validator could judge. With none, the shipper took the shelf for its own.

**Fix.** [A shipper proves its chain](../a-shipper-proves-its-chain.md). Each shipment is preceded by a tip, which the public key opens, and whose name has a hash of the last block.

**Cost.** One more write and one more delete for each object of the log, so the backup is one write later. A shipper that has lost its data ships nothing until it has copied the backup's last block.
A whole ledger that restarts now waits for a shipper with a public key too, and for up to 30 s if that has no right to read.

**What is left.** If the tips and all else that has a lost block are damaged, no signature is left to stop the ledger. The shipper still refuses, by the tip's name.
It cannot compare a backup that has no tip and that it cannot read, nor one whose last block it has pruned. The design's page says why it then goes on.

**Tests.** `TestNoSecondHistoryIsShippedOverTheFirst`, `TestATipAnswersForALogThatCannotBeRead`, `TestABackupStopsALedgerThatIsPutBackThoughItsShipperHasOnlyAPublicKey`
and `tools/faults/public-key-ships-over-backup.sh`. `TestAShipperWithAPublicKeyKnowsALostHistoryWithoutATip` and `TestAShipperKnowsALostHistoryAtAHeightThatItHasPruned` are expected to fail.
