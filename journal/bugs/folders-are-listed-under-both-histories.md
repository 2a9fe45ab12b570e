# `recover` listed folders under both histories

**Found by** `TestOnlyACutGivesUpACallFromBeforeAnotherHistorysCut`, which failed on it in 13 of 16 runs side by side.

**How it showed.** The backup's history has a cut, and the folders' has none. `recover` listed both, and named the folders as holders of each.

**Cause.** A longer source is compared by its certificate at the last height that the cut has kept, and that was opened as if it were of the rebuilt history. If the cut
listed its last block as having no certificate, which a busy machine makes likely, any other block there was refused as given up. With nothing to compare, the folders passed
as being of that history, and their blocks could then stand in for its own. The same refusal hid a longer history that had had a handover of its own, which then passed as merely ahead.

**Fix.** A source's block counts if the validators of any history have signed it, under the same cut as the source's last. Where the rebuilt ledger lacks the last
block that a cut has kept, the cut's own digest is compared.

**Tests.** `TestABlockInThePlaceOfOneThatACutListsIsNotOfItsHistory`, `TestACutAloneShowsWhichBlocksItHasKept` and `TestALongerHistoryThatHasHadAHandoverOfItsOwnIsAFork`.
