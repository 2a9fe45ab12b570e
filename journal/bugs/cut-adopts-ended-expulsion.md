# A cut ledger expelled a peer whose cut it had just accepted

**Found by** a tester of format 6, before its release.

**How it showed.** Two ledgers were lost, and the third expelled both. They came back by cuts, and all accepted both. The first then expelled the second as it opened.

**Cause.** It [adopted the third's expulsion](cut-undoes-expulsion.md), from a word that the third had given before it accepted the second cut.

**Fix.** A peer says how many cuts it has accepted of each ledger that it has expelled. A closed ledger that accepts a later cut has overruled it.
Counting every acceptance would be simpler, but enacting a lost one again would then undo an expulsion that came after it.

**Cost.** A number beside each name. A peer's word is still taken only once, so one that lets a ledger back by registering it is not heard.

**Tests.** `TestACutLedgerAdoptsNoExpulsionThatItsAcceptanceHasEnded`, `TestAcceptingALostAcceptanceAgainUndoesNoLaterExpulsion`.
