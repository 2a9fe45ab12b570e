# A newcomer that was given a backup took its seat before it could sign

**Found by** a model that tested the operator's tools.

**How it showed.** With two seats down and another ledger away, the rotation stopped the ledger. The newcomer had been seeded with `validator restore`, and waited for that ledger.

**Cause.** A restore held back a validator's shares, but not the reading with which a newcomer takes its seat. Other ledgers confirm only seats.

**Fix.** A validator with no seat counts as confirmed once the seats have certified a block that is newer than its restore, and it asks for its seat only then. It costs a block's wait.

**Test.** `TestANewcomerThatWasGivenABackupSignsOnceItHasItsSeat`.
