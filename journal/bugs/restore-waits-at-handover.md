# A restore could wait for ever at a handover that a peer had seen

**Found by** a model that read the fix for [a restore that could not reach the end of its log](restore-cannot-reach-end-of-log.md), which caused it. It has not been
shown on real processes.

**Cause.** The driver passes a handover on only when the block before it has a certificate. A restored validator held back its share of that block until it had compared
the peer's certificate of the handover with its own header. A backup that had the handover, and not the certificate before it, could do neither.

**Fix.** The driver of a restored validator shows the block path the handover's header before it waits. If a peer has a valid certificate of that very header, the shares
of the earlier blocks are let go, since it commits to them all.

**Test.** `TestARestoredLedgerSignsTheBlocksBeforeAHandoverThatAPeerHasSeen` covers the block path's part.
