# A slow name server misled `review` and `prepare`

Found by a tester of the fix.

**How it showed.** With look-ups of 5 s, `review` named a leaver who had left already, and `prepare` bound no version.

**Cause.** Their short waits began before the names were known.

**Fix.** They begin afterwards, and so does the gateway's wait for a version.
The same holds for comparing a proposed source, for showing a proposal's sites, for `export`'s wait for an observer, and for the search for ledgers that have gone.
That search gives look-ups at most half of the command's time, since the names of a ledger that has gone may never be answered.

**Cost.** With no name server at all, they wait for the look-ups to fail.

**Tests.** `TestShortWaitsBeginOnceNamesHaveBeenLookedUp` and `tools/faults/slow-names-mislead-review.sh`.
