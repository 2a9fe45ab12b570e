# A new data folder shipped to a bare mount point

**Found by** a model that listed what the guard against unmounted disks leaves open.

**How it showed.** After a wipe, a validator filled the empty mount point on its own disk, and called that its backup.

**Cause.** The note of where it ships was in the data folder.

**Fix.** The note is beside the mark.

**Cost.** None. At the very first start, or when the keys' folder is lost too, nothing tells an empty mount point from an empty disk.

**Test.** `TestAValidatorRemembersItsStorageAfterLosingItsData`.
