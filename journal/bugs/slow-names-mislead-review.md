# A slow name server misled `review` and `prepare`

Found by a tester of the fix.

**How it showed.** With look-ups of 5 s, `review` named a leaver who had left already, and `prepare` bound no version.

**Cause.** Their short waits began before the names were known.

**Fix.** They begin afterwards, and so does the gateway's wait for a version. Other commands' short waits were not changed.

**Cost.** With no name server at all, they wait for the look-ups to fail.

**Test.** `tools/faults/slow-names-mislead-review.sh`.
