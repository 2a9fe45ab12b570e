# A backup went to the validator's own disk when its mount was missing

**Found by** a tester of e06120f6.

**How it showed.** The validator started with the disk unmounted, filled the bare mount point, and reported a current backup.

**Cause.** Only a missing folder was taken for a missing disk, and a mount point stays.

**Fix.** The data folder notes the id of the shelf, and the device and inode of the storage. Another folder at that path is written to only if it has
that shelf. Old history that moves to storage has the same guard.

**Test.** `TestNothingIsShippedToABareMountPoint`.

**Cost and limits.** An operator who replaces the disk must delete that note, which is [beside the mark](new-data-folder-ships-to-bare-mount-point.md).
