# A first backup filled the validator's own disk

**How it showed.** The backup's disk was absent at the first start, and `/etc/fstab` did not list it, or listed it through a link.

**Cause.** A bare mount point looks like an empty backup, and that table was only a guess.

**Fix.** A folder needs `validator backup-init`, or a backup of the ledger in it.

**Tests.** `TestAFirstStartShipsNothingToAMountPointThatNoTableLists` and `tools/faults/linked-mount-point-is-not-guarded.sh`.
