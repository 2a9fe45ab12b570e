# A root called a deal split that a superseding cut had brought back

**Found by** a model that read the code of cuts.

**How it showed.** A participant lost a sale in a cut, and the root named it as split. A cut from a fuller state superseded that one. The participant had the sale again, and the root still told its parties to put it right.

**Cause.** The root took the news of a drop for final, and the participant had lost the block in which it sent that.

**Fix.** The root keeps such news among its records of the participant's stream. A participant that has lost the batch gets it back, and says how the commit stands now. The root then corrects the status, and certifies a `mended` event, before the participant opens.
Undoing the commit was no option, since later ones may rest on it. The participant goes by its own record of the commit. Concluding from the lack of a drop would call a deal whole whose record had expired at the root.

**Cost.** The root keeps one small record of each such split for good. A party that has put the deal right already must reverse that, and learns so from the event. A root in format 5 corrects nothing.

**Tests.** `TestARootTakesBackASplitThatASupersedingCutHasMended` and `TestAMendedDealIsNamedAgainIfTheRivalsHistoryPrevailsAfterAll`.

## Readers ignored the event

`events` and `verify` still exited with 8, and the explorer listed the split, since each looked only for `split` events. All three now use `view.Mends`: a split event
stands unless the same history has a later `mended` event for the same call and ledger. That holds in any order of reading, which matters since the explorer reads
backwards and a file of receipts may be in any order. The explorer also asks again about a listed deal that its root has called split. The SDKs pass both events on and judge neither.

**Tests.** `TestEventsShowNoSplitOfAMendedDeal` and `TestOnlyALaterMendOfTheSamePartTakesASplitBack`.
