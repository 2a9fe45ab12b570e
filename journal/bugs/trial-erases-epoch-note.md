# A trial with the same keys erased a validator's notes of its epoch and its signed cut

Found by following a lead from a tester of e06120f6.

**How it showed.** In a test of the notes alone. After a handover or a cut in a second consortium, the first one's epoch read as zero and its cut as unsigned.
An emptied validator could then have helped to confirm a past epoch, or one could have started in an epoch that it had signed away.

**Cause.** Each note held one consortium, and the next overwrote it.

**Fix.** Another consortium's note is first moved to a name of its own, where that consortium still finds it. One file with a line for each would have stopped a validator that went back to e06120f6.

**Cost.** Up to three small files for each earlier consortium. A note that e06120f6 has overwritten stays lost.

**Test.** `TestATrialWithTheSameKeysErasesNoNote`.
