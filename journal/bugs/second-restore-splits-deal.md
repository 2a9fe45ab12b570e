# A second restore certified heights that the lost history had used

**Found by** a model that tested the operator's tools.

**How it showed.** A restored ledger was waiting for a peer that was down. Its operators ran the runbook again, with a backup of a waiting validator. The ledger
then certified the abort of a deal that the peer had applied, and a third ledger dropped its part.

**Cause.** A ledger that waits still orders some blocks. The second backup had those in its log, so they passed for blocks from before the loss.

**Fix.** A restored validator also holds back its signatures from the last 96 blocks of its backup's log. A ledger that waits orders 66, and a few more if its leader
changes. Copying `data/restored` into the backup would not have been enough, since a validator that joined meanwhile has those blocks and no such file.

At first it held them back from any block that followed a pause, as the first of a restore does (`restore-after-pause-never-confirmed`). A model that tested this fix showed that
a ledger was then never confirmed if a power cut had taken the certificates of more blocks after a pause than it could execute without signing. Counting only a pause among the last
68 blocks [left a gap](restore-cannot-reach-end-of-log.md).

**Tests.** `TestASecondRestoreSignsNoBlockThatTheFirstHadOrdered` and `TestARestoredLedgerSignsTheBlocksAfterAPauseThatIsFarFromTheEndOfItsLog`.
