# A mounted backup disk was refused if /etc/fstab listed an absent disk above it

**Found by** a tester of the check for bare mount points.

**How it showed.** With `/mnt/backup` mounted, and an optional disk for `/mnt` absent, nothing was shipped.

**Cause.** Every listed mount point above the folder had to be mounted.

**Fix.** That table is no longer read. An operator [marks the folder](../a-shipper-fails-closed.md).

**Test.** `tools/faults/fstab-refuses-mounted-disk.sh`.
