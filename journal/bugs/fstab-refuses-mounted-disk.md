# A mounted backup disk was refused if /etc/fstab listed an absent disk above it

**Found by** a tester of the check for bare mount points.

**How it showed.** With `/mnt/backup` mounted, and an optional disk for `/mnt` absent, nothing was shipped.

**Cause.** Every listed mount point above the folder had to be mounted.

**Fix.** A listed point is passed over if a mounted disk lies between it and the folder. That costs nothing.

**Tests.** `TestOnlyTheNearestDiskAboveAFolderMustBeMounted` and `tools/faults/fstab-refuses-mounted-disk.sh`.
