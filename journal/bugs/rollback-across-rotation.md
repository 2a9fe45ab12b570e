# A ledger that was put back to before a rotation ran on

**Found by** a model that tried the journal's known faults on real processes. A model that reviewed the code found the second restart.

**How it showed.** Copies of all seven data folders were put back after a rotation. The ledger certified an old balance, and took a new payment.

**Cause.** Its peer showed only its newest certificate, which was of an epoch whose keys the ledger did not know. There were two more of this kind.
A ledger that was put back to before its first batch never asked its peers anything. And a restored validator kept only in memory that a handover had
lowered the first height that its backup lacked, so it forgot that at a second start.

**Fix.** From format 4, a ledger keeps each peer's last handovers, which are about 14 or more. It shows a validator the one that ended that validator's epoch, in a position, or
in its hello if the keys are no longer admitted. Every validator asks its peers after it starts, whether or not it has sent anything. A restored
validator holds its shares from the first block of any new epoch, which needs no memory.

A first attempt stopped only two of seven validators. The others had counted positions that were not answers to their offers, and so had no handover.
A seat that knows of a later epoch is now asked until it shows one. That attempt also asked by way of the wait for a stream's first batch, which it delayed:
whole-validator seeds 140 and 384 failed. The question now has a timer of its own.

**Cost.** The simulator's faulty ledger bloated every checkpoint while the limit was a count, so it is now 48 KiB of state for each peer. There are also a few messages at each start.

**Tests.** `TestALedgerThatWasPutBackToBeforeARotationStops`, `TestALedgerThatWasPutBackToRetiredKeysIsShownItsHandover`,
`TestALedgerThatWasPutBackToBeforeItsFirstBatchStops` and `TestARestoredValidatorSignsNoBlockOfAnEpochThatBeginsAfterItsCheckpoint`.
