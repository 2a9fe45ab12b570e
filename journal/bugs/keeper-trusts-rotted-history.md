# A leaver went with the only good copy of some history

**Found by** a model that tried the known bugs on the real programs.

**How it showed.** A bit had flipped in the first segment on all seven seats. The leaver logged that the history was safe. Separately, damage in the
segment that was being written was not repaired until a restart.

**Cause.** A seat's word rested on the names of its files. The search for gaps passed over the last segment.

**Fix.** Once enough seats claim the history, the keeper asks each to read its archive through, and counts only those that have done so since. Damage
that this finds is copied again, from the keeper if need be. The next block closes a damaged segment, so that it can be replaced.

**Test.** `TestReadingThroughFindsDamageThatNobodyHasAskedFor`, `TestAKeeperLeavesOnlyWhenItsHistoryWillBeKept` and
`TestADamagedOpenSegmentIsClosedSoThatItCanBeCopiedAgain`.

**Cost and limits.** A keeper stays about three seconds longer, plus ten times as long as the seats take to read their archives. A keeper has no key,
so anyone may ask for that reading once the ledger has had a handover. It rests for nine tenths of the time. Seats of an earlier release never answer,
so a keeper waits for their upgrade.
