# `verify` called a sound deal split

**Found by** a model that read the fixes to the clients, and one that tested them.

**How it showed.** With a deal's terms, `verify` exited with 8 for a call that had committed whole, because the file also showed that another member's call with the same id was split.

**Cause.** It matched a split to the deal by the id alone, and an id names one call only for one submitter on one root.

**Fix.** An outcome must match the deal's terms. An event, or an outcome that does not say which call had the id, must have the deal's root and submitter.

**Test.** `testASplitIsNoVerdictOnAnotherCallWithItsID` in `cli`.
