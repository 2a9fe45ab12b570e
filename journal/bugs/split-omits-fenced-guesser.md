# A split left out a ledger that had guessed an abort

**Found by** a tester of 2df453c6.

**How it showed.** Two ledgers guessed an abort. The root's commit reached only one, and the root then lost it in a cut. The split did not name the other.

**Cause.** The record of a dropped commit had no proof, which is where a root finds the participants.

**Fix.** That record has the proof that came with the commit.

**Cost.** None.

**Tests.** `TestARootThatLosesADroppedCommitNamesEveryLedgerThatHasGuessed` and `tools/faults/split-omits-fenced-guesser.sh`.
