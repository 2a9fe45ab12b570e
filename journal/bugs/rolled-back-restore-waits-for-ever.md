# A restore that lacked a block waited for ever, and named a healthy peer as silent

**Found by** a model that tested the fix for [a restore that could not reach the end of its log](restore-cannot-reach-end-of-log.md), which caused it.

**How it showed.** A backup ended with 66 blocks or more that had no certificates, and a peer had seen a later block. The restored ledger neither ran nor stopped.

**Cause.** Such a ledger orders no new block while it waits, and it took a new block to refute the peer's certificate.

**Fix.** A validator that [keeps such a certificate](restore-confirmed-over-answering-holder.md) stops as rolled back once it has stood at the end of its log for five
seconds with four other seats, and no seat that is in touch may have that block. Until then its log names the block and the ledger that has seen it.

**Test.** `TestARestoredLedgerThatCanOrderNoMoreStopsIfNoSeatHasWhatAPeerHasSeen`. On real processes, the ledger stopped as rolled back.

**Limits.** A seat that falsely claims a longer log keeps the others waiting. They sign nothing, and say why.
