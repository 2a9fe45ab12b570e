# A rival's backup counted as shipped if it was an epoch further

**Found by** a tester of the [fix](rival-backup-counts-as-shipped.md).

**How it showed.** The ledger was in epoch 1, and the rival's label said 2. `health` had no warning, yet after a clean stop `recover` asked for a cut.

**Cause.** A shipper took any shelf of a later epoch for its own, as if it were only behind.

**Fix.** Until it has reached the label's epoch it counts nothing and ships nothing, and warns after 5 s. It still shows that shelf's last block to its ledger, which may have been put back.

**Cost.** A validator that needs more than 5 s to reach its backup's epoch warns meanwhile.

**Tests.** `TestTheBackupOfARivalCutIsNeitherCountedNorTouched`, which had expected such a shipper to go on, `TestALedgerThatIsPutBackAnEpochIsShownItsBackup`,
and `tools/faults/rival-in-later-epoch-counts-as-shipped.sh`.
