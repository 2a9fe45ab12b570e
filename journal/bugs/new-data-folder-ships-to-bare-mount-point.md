# A new data folder shipped to a bare mount point

**Found by** a model that listed what the guard against unmounted disks leaves open.

**How it showed.** After a wipe, a validator filled the empty mount point on its own disk, and called that its backup.

**Cause.** The note of where it ships was in the data folder.

**Fix.** The note is beside the mark. With no note, as at the very first start, a folder is refused if `/etc/fstab` lists a disk at or above it that is not mounted.
Refusing every folder on the validator's own disk would break those who ship there on purpose, and copy it elsewhere.

**What is left.** If no table lists the disk, a bare mount point is the same as such a folder. A bind mount of the bare mount point itself, as a container may have, passes too.
The two machines have the same files, mounts and settings, and differ only in what the operator means to do. So a rule must refuse both or neither, and only a new setting could tell them apart.
An attempt that [refused a first shipment to the disk of the validator's own files](../paths/refuse-and-rekey.patch) also refused the plain folder that e06120f6 allows, as in `TestARestartShipsOnlyWhatIsNew`.

**Tests.** `TestAValidatorRemembersItsStorageAfterLosingItsData` and `TestAFirstStartShipsNothingWhereADiskShouldBeMounted`. `TestAFirstStartShipsNothingToAMountPointThatNoTableLists` is expected to fail.
