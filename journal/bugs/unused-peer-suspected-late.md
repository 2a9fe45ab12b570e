# A peer that was cut off before its first use was suspected late

**Found by** a model that compared 397c831 with e5075f8.

**How it showed.** Such a peer was suspected after 3 s, and any other after about 1.6. Some 380 holds of a healthy root grew old meanwhile.

**Cause.** No round trip was measured until a deal needed one, and [an unknown one counts as 0.8 s](burst-has-slow-ledger-suspected.md).

**Fix.** In format 5, a ledger with nothing to do greets each peer with an empty batch, and measures the round trip once the peer has spoken. A probe in place of the greeting would be simpler. But it would
have a peer suspected that has only not started yet, and would take a late start for distance. A peer that has never been heard from is still given 3 s.

**Cost.** Every block now has a leaf for each peer's stream, where it had one only for those that had been used.

**Tests.** `TestAPeerThatIsCutOffBeforeItsFirstUseIsSuspectedAsSoonAsAnyOther` and `TestAPeerThatStartsLateIsNeitherSuspectedNorTakenForDistant`. Two tests now let their ledgers meet first,
one no longer counts a stream's head as an answer, and one no longer takes a vote's number for its batch's. Their expectations are unchanged.
