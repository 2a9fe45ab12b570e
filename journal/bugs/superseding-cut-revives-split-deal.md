# A root called a deal split that a superseding cut had brought back

**Found by** a model that read the code of cuts.

**How it showed.** A participant lost a sale in a cut, and the root named it as split. A cut from a fuller state superseded that one. The participant had the sale again, and the root still told its parties to put it right.

**Cause.** The root took the news of a drop for final, and the participant had lost the block in which it sent that.

**Fix.** The root keeps such news among its records of the participant's stream. A participant that has lost the batch gets it back, and says how the commit stands now. The root then corrects the status, and certifies a `mended` event, before the participant opens.
Undoing the commit was no option, since later ones may rest on it. The participant goes by its own record of the commit. Concluding from the lack of a drop would call a deal whole whose record had expired at the root.

**Cost.** The root keeps one small record of each such split for good. A party that has put the deal right already must reverse that, and learns so from the event. A root in format 5 corrects nothing.

**Tests.** `TestARootTakesBackASplitThatASupersedingCutHasMended` and `TestAMendedDealIsNamedAgainIfTheRivalsHistoryPrevailsAfterAll`.
`events` still exits with 8 for a mended deal, so `TestEventsShowNoSplitOfAMendedDeal` is expected to fail.
