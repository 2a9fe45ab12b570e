# A leaver's backup failed with "the block log is not whole"

**Found by** a model that tested backups.

**How it showed.** A Simplex validator was replaced while its ledger was under load. Its backup failed `verify-backup` about one time in three, and for good, since a
leaver never orders again.

**Cause.** The verifier was right: the log knew of a final block that it lacked. A leaver follows the next epoch until it retires, and is sent no proposals
there. It logged each finalization as that came, fetched the blocks afterwards, and often retired between the two.

**Fix.** A replica that has lost its seat keeps a finalization pending until it holds the blocks, as every replica does with a notarization.

**Test.** `TestALeaversLogIsWholeWheneverItStops`, which failed before the fix. On real processes under load, 3 of 12 leavers' backups failed before it, and none of 18 after.

**Cost and limits.** None in speed. A leaver that retires while it is still catching up in its own epoch can have a gap, like any validator that stops then.
That, and the log of one that retired on an earlier release, needs `restore --salvage`.
