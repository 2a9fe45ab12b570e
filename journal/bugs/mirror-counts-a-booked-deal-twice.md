# A mirror had two rows for a deal that was booked

**Found by** a model that ran timers, a port and a mirror together.

**How it showed.** After 1,153 deals, the table `deals` had 1,201 rows.

**Cause.** A `booked` event comes apart from its deal's commit, and is joined to it by the id as it is written. If the root was read later than the port's ledger, there was no deal yet, and the event stayed one of its own.

**Fix.** The sieve holds such an event until the root has been read past the last batch that the port's ledger had from it, and for as long as the deal itself is held.
Joining from the deal's side too would have cost every deal a query.

**Test.** `TestANoticeIsNotShownBeforeItsDeal`.
