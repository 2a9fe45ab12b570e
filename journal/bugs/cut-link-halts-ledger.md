# One cut link cost a ledger one of its spare seats

At b4049aa6, messages went only on the direct link between two validators. With the leader cut off from one follower and f other seats
down, no block was made, although one seat reached all the rest. A cut between two ledgers' leaders stalled their deals for 2.5 s in every minute.

Messages now [go round](../detours.md) such a link.

Tests: `TestALedgerGoesOnWithACutLinkAndTwoSeatsDown`, `TestTwoLedgersTradeThroughTheOnlyTwoSeatsThatMeet`.
