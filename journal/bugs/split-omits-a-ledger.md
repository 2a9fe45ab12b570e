# A split named only some of the ledgers that had lost the deal

**Found by** a tester of e06120f6.

**How it showed.** A root and a participant both lost a deal, and only the root was named. If the participant had named it first, the root ignored that, and the
deal ran anew. A root could also call a lost deal applied for a moment after `health` had passed.

**Cause.** Only participants that still had the tree asked about it. A root passed over news of a dropped commit whose id it did not know. A ledger opened
before its peer had taken such news.

**Fix.** The root sends each commit that it has lost to the participants that the proof names and that have not shown it, and keeps records for their later
cuts. It keeps as split an id that a peer has dropped. A ledger opens only once its news of splits has been acknowledged, and `health` fails while two ledgers
are not level.

**Cost.** One more round trip before a ledger opens.

**Tests.** `TestASplitNamesEveryLedgerThatLacksIt`, `TestALedgerOpensOnlyOnceTheRootKnowsWhatItHasDropped`, `TestLedgersThatDisagreeAboutEachOtherAreNamed` and
`sim/cuts`.
