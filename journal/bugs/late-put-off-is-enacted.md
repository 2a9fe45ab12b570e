# Putting a version off too late was enacted, and changed nothing

**Found by** a model that tested the fixes to contract versions.

**How it showed.** "Run version 2 from block 1,000,000" was enacted just after version 2 had begun to run. `enact` exited with 0, and it went on running.

**Cause.** The ledger filed an activation of the running version.

**Fix.** From format 4 it rejects one for a later height, unless another version is due.

**Test.** `TestAVersionCannotBePutOffOnceItRuns` in `internal/ledger`.
