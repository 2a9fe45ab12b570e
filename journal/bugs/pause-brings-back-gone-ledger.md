# One slow answer brought back a ledger that had gone

**Found by** a tester of 356aa418.

**How it showed.** The live ledgers were silent for the first 3 s of `propose removal @all --timeout 1m`. The command then failed for the sake of a ledger that they had expelled.

**Cause.** The search for ledgers that have gone asked once. With no answer from their peers, it left nothing out.

**Fix.** It asks again while some silent ledger is a peer of none that has answered, for as long as a query may take. To ask again only while nobody has answered
would not do, since the quick ledger may never have dealt with the one that has gone. `checkpoint`, `member list`, `health` and `in-doubt` share the search.

**Cost.** If every ledger is silent, those commands fail up to 9 s later.

**Test.** `TestTheSearchForGoneLedgersOutlastsAPauseOfTheOthers`.
