# A draft ran on a contract version that its signers never saw

**Found by** a model that reproduced the known issues.

**How it showed.** A draft was prepared with no connection and signed under version 1. Version 2 was enacted just afterwards, on a ledger whose clocks
were 1.5 s behind the preparer's, and the draft committed on it.

**Cause.** A draft with no version number was judged by comparing the preparer's clock with the ledger's.

**Fix.** From format 4, such a draft runs only while its contract has had no other version. The rule is the ledger's, so it also covers drafts that
exist already and programs that were built on older SDKs. A margin between the clocks would only have moved the window. Making `prepare` and both SDKs
demand a number would have broken every program, including those whose contracts are never upgraded.

**Test.** `TestADraftWithNoVersionNeverRunsOnAnUpgradedContract` in `internal/ledger`.

**Cost.** Once a contract has been upgraded, a draft for it must name the version. One that does not is rejected, and needs a new id.
