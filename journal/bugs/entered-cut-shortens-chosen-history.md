# A cut that the drafter had entered shortened the history that was kept

**Found by** reading, after [a wider case](recover-refuses-its-cut-after-two-restores.md) was fixed.

**How it showed.** A ledger had two histories, and only one had had a cut. The operators kept the other, and a validator that had entered that cut drafted the new one. It kept the chosen
history only up to the height that the earlier cut had kept, so its later calls were lost too.

**Cause.** No key went back to an earlier epoch, so the new cut had to follow the earlier one. That had told peers and members that all blocks from its height on were lost for good.

**Fix.** The new cut is a rival of the earlier one, as it always was if no drafter had entered that. What the noted epoch really guards against is that one cut's epoch begins twice. So with
`--keep`, a key may leave the cuts of another history, and it lists those beside it and never enters them again. Votes and headers name their cut, so nothing that it has signed there counts in
the new epoch. A validator that catches up into a rival now notes that too, where it used to keep the old note.

**Cost.** Peers and members that have accepted the earlier cut need a second new one, which supersedes it.

**Tests.** `TestTheCutOfAHistoryThatIsLeftOutTakesNoBlockFromTheOneThatIsKept`, of which a part was expected to fail, and `TestKeysLeaveTheCutsOfAHistoryThatIsGivenUpAndNeverReturn`.
