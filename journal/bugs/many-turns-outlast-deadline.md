# A tree with many turns outlasts its deadline

**Not fixed.** Found while fixing [the clearing run](clearing-run-never-meets-deadline.md).

**How it shows.** Each of 60 branches borrows 5 from a pool of 400 on another ledger, makes a call, borrows 5 more, and repays. With 50 ms between the ledgers, every attempt passes the default deadline.
With `--deadline 50s` it commits in 19 s. Format 5 takes a second.

**Cause.** The order does matter, so format 6 [serves the first branch first](first-branch-served-second.md), with a round trip for each turn.

**Considered.** A tighter bound cannot help. Falling back to shared rounds after a missed deadline would let timing decide the verdict.
A ledger cannot pass the turn on by itself, since it does not know whether an earlier branch waits elsewhere, or whether its answer wakes one. The word that gives a turn would have to say so.

**Test.** `tools/faults/many-turns-outlast-deadline.sh`, which is expected to fail.
