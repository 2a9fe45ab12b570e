# A restore was never confirmed if it could not execute the end of its backup

**Found by** a model that tested the fix for [a second restore](second-restore-splits-deal.md).

**How it showed.** A backup ended with 67 blocks that followed a pause and had no certificates, and a peer had seen the last. The restored ledger named that peer as
silent for ever.

**Cause.** A validator held back its shares from such a pause, and could compare the peer's certificate only with a block that it had executed. Three things kept it
from getting there. It executes 66 blocks past its last certificate. It waits at a third checkpoint that is not on disk, and a checkpoint needs a certificate. And once it
held back one share it held back those of earlier blocks too.

**Fix.** A validator that is catching up goes on to its last final block, if that is within 96 of its last certificate. Its engine is held there, so it orders no more. A
restored one waits for no checkpoint among those blocks, unless the one before has 16 MiB in flight. The shares of earlier blocks are let go.

Since the last 96 blocks of any backup can now be executed without signing, a restored validator holds back its shares of them all, and looks for no pause. That rule had
no margin. It allowed for 68 blocks, and a waiting ledger whose leader changed three times had ordered 69. The first of them may also be empty, and so show no pause.
A test of the block path then signs a height that the lost history had used. Real processes did not, with 69 blocks.

The wider hold can reach a handover at the end of a backup, so a leaver that is waiting now takes the other ledgers' answers too.

**Tests.** `TestHowFarAValidatorExecutesWithNoCertificate`, `TestARestoredLedgerSignsUpToWhereItCanReachTheEndOfItsLogAndNoFurther`,
`TestASecondRestoreSignsNoBlockThatTheFirstHadOrdered` and `TestARestoredLeaverIsConfirmedAndSignsItsHandover`. On real processes, the backup with 67 blocks was
confirmed under either engine.

**Cost.** A validator that is catching up may keep 30 more blocks in memory, and a restored one the checkpoints of its last 96. Those of a backup's last blocks that have no
certificate get one only once the restore is confirmed.
