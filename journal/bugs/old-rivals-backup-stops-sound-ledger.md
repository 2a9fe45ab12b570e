# The backup of a rival cut in format 5 stopped a sound ledger

**Found by** a tester of the fix for [machines that were put back](machines-put-back-with-marks.md).

**How it showed.** Under e06120f6 a ledger entered a cut and shipped its backup, was lost again, and entered a rival. After an upgrade, every validator stopped for good with "this ledger has been rolled back".

**Cause.** A shipped block was passed over only if it named another cut. Blocks of format 5 name none, and rivals share their epoch and their signers.

**Fix.** A shipped block is a witness only if it is known to follow the ledger's own latest cut, or if neither has had one.

**Cost.** A ledger that has had a cut is not stopped by its backup until that has a block of format 6. Only a cut by e06120f6 leaves a ledger in format 5.
Its shipper [still sees a put-back](../a-shipper-proves-its-chain.md), keeps the backup as it is, and warns.

**Why that stays.** A seat is shown a header with a quorum's signature, its own epoch and number of cuts, and no more. The same bytes are a lost block in one world and a rival's block in another,
where any liar may have kept them. A rule that stops the first ledger lets one liar stop the second for good. The shipper knows the difference, but its word is one validator's.
Times do not tell them apart, since a rival's clocks may have run ahead. A ledger in format 5 now takes no call, so it confirms nothing meanwhile. The same rule now holds for [every witness](../witnesses.md).

**Tests.** `TestOnlyABlockAfterTheLedgersOwnCutCanShowALoss` and `tools/faults/old-rivals-backup-stops-sound-ledger.sh`.
