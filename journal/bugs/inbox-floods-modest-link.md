# `inbox` filled a modest link by itself

**Found by** a model that tested the fixes for slow links.

**How it showed.** With six ledgers and one small draft, `inbox` took 8 to 11 s and about 700 KB at 512 kbit/s. With the ledgers named, it took under 1 s and 38 KB.

**Cause.** [To leave out ledgers that have gone](all-fails-after-expulsion.md), it first asked all 42 validators about them.

**Fix.** It asks the inboxes first, and searches only if one has not answered after 3 s.

**Test.** `TestALedgerThatHasGoneIsLeftOutOnlyOnceAllTheOthersHaveExpelledIt` in `cli` shows that such a ledger is still left out. The traffic was measured on real processes.

## It still did so at 128 kbit/s

**How it showed.** `inbox` for six ledgers opened 370 to 700 connections. Three runs in four took 26 to 30 s, and one of them timed out.

**Cause.** Such a link carries about five TLS handshakes a second, so validators seemed silent. Each silence began a search for handovers, with seven more connections, once a second for
each ledger and whether or not the last search had ended. After 3 s, the search for ledgers that have gone added 84.

**Fix.** Silence sends the Go client only to its seeds, since it tries the other validators anyway. It searches the validators when a connection has ended, and never twice at once.
`inbox` looks for ledgers that have gone only when some have answered, and the rest have then been silent for 3 s. TypeScript needed no change: it read six inboxes in 1.5 s.

**Tests.** `TestAnInboxDoesNotPileConnectionsOntoAFullLink` and `TestSilenceSendsAClientToItsSeedsOneSearchAtATime` in `client`, and
`TestAnInboxDoesNotSearchForLedgersThatHaveGoneWhileNoneAnswers` in `cli`.

**How it was measured.** Six ledgers of seven validator processes ran in a network namespace, whose loopback had an MTU of 1,500. With `tc`, the packets to and from their API ports went through
one `htb` class for each direction, with a `pfifo` queue. Connections are the rise of `ActiveOpens` in `/proc/net/snmp`. The inboxes were empty, and the timeout was the default of 30 s.

| link, and packets in its queue | runs | failed | seconds | connections |
| --- | --- | --- | --- | --- |
| 128 kbit/s, 20, before the fix | 4 | 1 | 10 to 30 | 371 to 704 |
| 128 kbit/s, 20 | 6 | 0 | 5.6 to 7.6 | 34 to 123 |
| 128 kbit/s, 10 or 100 | 6 | 0 | 4.8 to 7.7 | 32 to 122 |
| 64 kbit/s, 20 | 3 | 0 | 6.8 to 13.2 | 40 to 177 |

**Cost.** A ledger that has gone is left out 3 s after the last answer of another. A search for handovers that a frozen validator holds up delays the next by up to 2 s.

**Limits.** On such a link the client still tries most validators of each ledger, where one would do.

## One search was not always enough

**How it showed.** A model that read that fix saw that the other ledgers could give their inboxes, and then be silent for the few seconds of the search. `inbox` then waited for
the ledger that had gone until its timeout, and exited with 5.

**Fix.** While it still waits, it asks again every 3 s, but only the ledgers that gave their inboxes and missed the search. That is one question to each, and no search for handovers.

**Test.** `TestAnInboxLeavesOutAGoneLedgerThoughTheOthersMissTheSearch` in `cli`, on validator processes.

**Limits.** The other commands that leave out such a ledger search once, at their start. If no other ledger answers then, they fail and must be run again.
