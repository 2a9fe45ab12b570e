# A cut that the drafter has entered shortens the history that is kept

**Open. Found by** reading, after [a wider case](recover-refuses-its-cut-after-two-restores.md) was fixed.

**How it shows.** A ledger has two histories, and only one has had a cut. The operators keep the other, and a validator that has entered that cut drafts the new one. It keeps the chosen history only
up to the height that the earlier cut kept, so its later calls are lost too. `recover` prints that height, and members must accept the new cut as any other.

**Cause.** No key goes back to an earlier epoch, so the new cut must follow the earlier one. That has told peers and members that all blocks from its height on are lost for good.

**What a fix needs.** The new cut would be a rival of the earlier one, and the signers' notes would have to go back an epoch on the operators' word.

**Test.** A part of `TestTheCutOfAHistoryThatIsLeftOutTakesNoBlockFromTheOneThatIsKept` is expected to fail.
