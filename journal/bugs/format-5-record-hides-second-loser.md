# A record of format 5 hides the second ledger that lost a deal

**Not fixed.** Found by a tester of format 6. e06120f6 has it too.

**How it shows.** A root and a participant both lose a deal that a third ledger applied while in format 5. The split names only the root.

**Cause.** The root finds a lost deal's participants in its proof, and a record of format 5 has none.

**Considered.** Sending the commit to every cut peer would have ledgers name deals in which they had no part. The outcome could list those peers as unheard. That was not tried.

**Test.** `tools/faults/format-5-record-hides-second-loser.sh`, which is expected to fail.
