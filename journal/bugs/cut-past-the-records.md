# A cut from before a peer's records lets a committed id run again

**Found by** a model that checked the recovery of ledgers in format 4.

**How it showed.** A ledger of format 4 lost two deals that its peer had applied. The peer switched to format 5 and accepted the cut. Neither deal was named. `verify` advised sending the
call again, and it ran on the peer a second time. The other deal's root still said that it was applied everywhere. Only `health` named the period.

**Cause.** A peer names lost deals from its records, which begin with format 5 and last for its retention of ids. The design had taken a stated period for enough, and had not
asked what a member does next.

**What was fixed.** An unknown UUIDv7 that is dated no later than such a period is too old. `recover` states the risk before anyone signs, and `accept`, `verify`, `status` and `health` warn against a resend.

**Still open.** An id with no date cannot be told from a new one, and the deals are still not named. Members' receipts, or the peer's events and postings, could name most of them by a proposal. That was not tried.

**Test.** `TestAnIDFromBeforeThePeersRecordsDoesNotRunAgain` passes for a UUIDv7, and is expected to fail for any other id.
