# Large deals that waited for a hot record took validators past their memory, for good

**Found by** a tester of 356aa418.

**How it showed.** Six roots each started 300 deals that wrote 480 kB on one ledger and then waited there. Its validators reached 2 GiB.
Killed at the documented 1.25 GiB, they passed it again with every replay.

**Cause.** Each root could keep 128 MiB, and there was no total. A checkpoint encoded all of it and then copied that. Reading the code showed
three more ways past the count. Segments that were already queued each kept one more record after their root was full. A tree that had scanned
was saved with two copies of each write that it replaced. And queued queries had a bound for each member, with no total.

**Fix.** The rule `RoomIsShared` of format 8 gives all roots one bound, with a share for each, and closes those three ways.
[The decision](../one-bound-for-all-roots.md) has the design. In every format, a checkpoint is written from its parts, a record is read into a
buffer of its own size, and a validator that offers a snapshot no longer keeps the record in memory.

**Cost.** Two roots can no longer keep 128 MiB each on one ledger. Each operation makes one more comparison.

**Tests.** `TestAllRootsTogetherHaveOneBound`, `TestARootStrandsItsLocksWhileOthersKeepThePool`,
`TestAHeavyMemberCannotTakeAllThatIsLeftToItsRoot`, `TestSegmentsThatWaitForTheirTurnCannotPassTheBound`,
`TestALargeTreeInDoubtIsCountedInFullAndStoredInPieces` and `TestAllMembersQueriesTogetherHaveOneBound`.
