# A second restore certified heights that the lost history had used

**Found by** a model that tested the operator's tools.

**How it showed.** A restored ledger was waiting for a peer that was down. Its operators ran the runbook again, with a backup of a waiting validator. The ledger
then certified the abort of a deal that the peer had applied, and a third ledger dropped its part.

**Cause.** A ledger that waits still orders some blocks. The second backup had those in its log, so they passed for blocks from before the loss.

**Fix.** A restored validator also holds back its signatures from a block that follows a pause, as the first of a restore does, if it is among the last 68 of the log.
A ledger that waits orders 66. Copying
`data/restored` into the backup would not have been enough, since a validator that joined meanwhile has those blocks and no such file.

At first any pause counted (`restore-after-pause-never-confirmed`). A model that tested this fix showed that a ledger was then never confirmed if a power cut had taken the certificates of more blocks
after a pause than it can execute without signing. That can now happen only if they number 67 or 68, and a peer has seen one of the last two.
That case is open, and `TestARestoredLedgerSignsAfterAPauseIfItCannotOtherwiseReachTheEndOfItsLog` is expected to fail for it.

**Tests.** `TestASecondRestoreSignsNoBlockThatTheFirstHadOrdered` and `TestARestoredLedgerSignsTheBlocksAfterAPauseThatIsFarFromTheEndOfItsLog`.

**Cost and limits.** The pause is by the ledger's time, so two liars who lead and keep that time still through both restores would hide it.
