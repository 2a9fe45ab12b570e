# A validator could not be rebuilt after its ledger went back to an earlier contract

**Found by** a model that tested the operator's tools.

**How it showed.** A ledger ran version 2 of a Go contract and went back to version 1, and all seven got the earlier binary again. One that then
lost its disk stopped at every start, with "needs version 2". So did one that had only been down meanwhile.

**Cause.** A validator asked for a snapshot in place of such blocks only if its binary had a higher version of that contract. That also left out a Go
contract which Starlark had replaced.

**Fix.** It looks for a snapshot whichever version it lacks. Without a higher one it tries four times, and then stops with the same reason as before.

**Tests.** `TestBinaryThatHasDroppedAVersionWhichWasTakenBackRecovers` and `TestBinaryThatLacksTheVersionInUseStopsWhenNoSnapshotIsOnOffer`.

**Cost.** A validator that lacks the version in use no longer exits at once. It logs the reason at once, and exits after about 15 s and up to four
downloads of the state. It does so at every start, until it is given the right binary.

**Limits.** With an empty folder, `validator check` still wants the version of the genesis, or a higher one.
