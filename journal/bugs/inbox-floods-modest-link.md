# `inbox` filled a modest link by itself

**Found by** a model that tested the fixes for slow links.

**How it showed.** With six ledgers and one small draft, `inbox` took 8 to 11 s and about 700 KB at 512 kbit/s. With the ledgers named, it took under 1 s and 38 KB.

**Cause.** [To leave out ledgers that have gone](all-fails-after-expulsion.md), it first asked all 42 validators about them.

**Fix.** It asks the inboxes first, and searches only if one has not answered after 3 s.

**Test.** `TestALedgerThatHasGoneIsLeftOutOnlyOnceAllTheOthersHaveExpelledIt` in `cli` shows that such a ledger is still left out. The traffic was measured on real processes.

**Limits.** A ledger that has gone costs up to 3 s more. At 128 kbit/s, the connections that the client opens to replace silent ones can still fill the link, and `inbox` for six ledgers can time out.
`TestAnInboxDoesNotPileConnectionsOntoAFullLink` counts those connections, and is expected to fail. No fix has been tried.
