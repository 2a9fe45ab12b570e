# The backup of a rival cut in format 5 stopped a sound ledger

**Found by** a tester of the fix for [machines that were put back](machines-put-back-with-marks.md).

**How it showed.** Under e06120f6 a ledger entered a cut and shipped its backup, was lost again, and entered a rival. After an upgrade, every validator stopped for good with "this ledger has been rolled back".

**Cause.** A shipped block was passed over only if it named another cut. Blocks of format 5 name none, and rivals share their epoch and their signers.

**Fix.** A shipped block is a witness only if it is known to follow the ledger's own latest cut, or if neither has had one.

**Cost.** A ledger that has had a cut is not checked against its backup until that has a block of format 6.

**Tests.** `TestNoShippedBlockThatMayFollowARivalCutIsAWitness` and `tools/faults/old-rivals-backup-stops-sound-ledger.sh`.
