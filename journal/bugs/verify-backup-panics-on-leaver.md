# `verify-backup` crashed in a leaver's folder

**Found by** a model that tested the operator's tools.

**How it showed.** A validator that had been replaced made a sound backup, and verifying it there panicked. The runbook for lost disks would have passed over what may be the only whole history.

**Cause.** The replay wants a node key, and the leaver had erased its own.

**Fix.** A replay signs nothing, so it gets a new key that is thrown away. `restore --salvage` shares that code.

**Test.** `TestALeaverWhoseKeysAreErasedVerifiesItsBackup` in `internal/validator`.

**Cost.** None.
