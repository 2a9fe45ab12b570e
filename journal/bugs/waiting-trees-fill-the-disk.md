# Checkpoints of waiting trees filled the disks, and no restart succeeded

**Found by** a tester of 356aa418.

**How it showed.** With disks of 1,340 MiB, all four validators stopped with `no space left on device`. One had four files `state/record-*`, of
up to 380 MiB. Further starts failed alike.

**Cause.** Each checkpoint wrote all that was in flight to a new file, and the earlier ones stayed for snapshots, whatever their size. The
reserve did not allow for the next one. Old files were deleted only after a commit, which a full disk did not let happen.

**Fix.** The trees have [one bound](../one-bound-for-all-roots.md). Offered records take 256 MiB at most, and a disk at its reserve keeps only
the last. What is in flight is taken off the free space before that is compared with the reserve. Files that nothing needs are deleted before a
record is written and before the store is opened for writing, and a file that could not be written whole is deleted at once.

**Cost.** While records are large, one or two checkpoints are on offer in place of three. A store that has such a file is opened twice at a start,
first only for reading.

**Tests.** `TestAStoreWhoseOldRecordsHaveFilledTheDiskOpensAndGoesOn`, `TestOnlyTheOfferedRecordStaysBesideTheOneThatIsWritten`,
`TestOfferedRecordsTakeOnlyTheRoomThatThereIs` and `TestADiskIsFullOnceTheNextCheckpointWouldTakeItsReserve`.
