# A shipper took a rival cut's backup for its own

**Found by** a tester of e06120f6, as a lead.

**How it showed.** A ledger entered a cut and shipped its backup. It was lost again, and entered a rival while that storage was down. When the storage returned, `health` had no warning,
yet after a clean stop `recover` could not bring the ledger back.

**Cause.** Objects are named by epoch and height, which rivals share. The shipper found those names taken, and left its own blocks and history out.

**Fix.** The label has a hash of the last handover, or of the genesis. A shipper whose ledger has another in that place counts nothing, ships nothing, and says what to do.

A first fix read the shelf back and replaced what followed the rival. That did nothing with only a public key, left the ledger without a backup until it passed the rival's height,
and destroyed what may be the last copy of the rival's confirmed blocks.

**Cost.** Such a validator has no backup until its operator moves the rival's away. Each handover writes one more label.

**Shelves of e06120f6** have no label, and were at first taken for the ledger's own. The handovers in their last checkpoint now stand in for it (`TestAShelfWithoutALabelIsKnownByItsCheckpoint`).
A shipper with only a public key cannot read those, and rivals share all their names. So it refuses such a shelf if that has anything from after a cut of its ledger
(`TestAShipperWithAPublicKeyLeavesAloneWhatMayFollowARivalCut`). That costs a sound shelf too: its operator starts the validator once with the secret key, or moves the shelf away.

e06120f6 also went on shipping to a rival's shelf. Before it labels one, a shipper therefore reads every checkpoint's handovers, and compares the first object of the log and the first three
files of history after each cut with its archive (`TestARivalIsFoundUnderWhatAnEarlierReleaseHasShippedSince`). Only a dry run reads the rest, and blocks that the archive has pruned are not compared.

**Tests.** `TestTheBackupOfARivalCutIsNeitherCountedNorTouched` and `tools/faults/rival-backup-counts-as-shipped.sh`.
