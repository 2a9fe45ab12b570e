# A restore was confirmed by validators that had read its lost handovers

**Found by** a model that followed a lead about the mesh.

**How it showed.** A ledger rotated two seats while it was cut off from its peer. The peer's validators read both handovers from their operators' `checkpoint.json`. The ledger then lost
its disks, was restored from before the rotations, was confirmed, and certified those heights again. The peer's mesh went on knowing it by the lost set.

**Cause.** The mesh kept only the set to which handovers led, and a validator showed only the handovers that had come in a delivery.

**Fix.** The mesh keeps the last 16 that it has followed for each ledger, whether they came from the file, a hello or a third ledger. A validator shows those too, so the restored ledger
stops as rolled back before it signs anything, as it does when the peer's ledger has the handover.

Making the mesh forget the lost set was the other way. It would throw away a true proof that certified blocks were lost, and members who had saved those handovers would wait for ever.

**Tests.** `TestAHandoverThatNoBlockOfAPeerHasStopsARestore` and `TestTheLastHandoversThatWereFollowedAreKept`. On validator processes the restored ledger stopped, and it ran on when the
peer's validators had not read the file.

**Cost and limits.** A backup from before a handover can no longer restore a ledger once any peer's validator has that handover. The mesh keeps them only in memory, and reads the file
only while their ledger does not answer. So a validator that is down during the restore can still [stop the ledger later](restore-confirmed-over-held-delivery.md).
