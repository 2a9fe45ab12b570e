# A tree with many turns outlasted its deadline

**Found by** a model that fixed [the clearing run](clearing-run-never-meets-deadline.md).

**How it showed.** Each of 60 branches borrows 5 from a pool of 400 on another ledger, makes a call, borrows 5 more, and repays. With 50 ms between the ledgers, every attempt passed the default deadline.
With `--deadline 50s` it committed in 19 s. Format 5 takes a second.

**Cause.** A round served only the segments that were waiting when it began, so a later branch always passed an earlier one that made a call. The tree then had to fit in every order,
or [run again](first-branch-served-second.md) with a round trip for each turn.

**Fix.** It has two parts, and neither lets timing in.

- A round lasts for as long as its ledger can go on alone. A segment joins it if all that it has awaited was there when the round began, or has come from the round itself. Branches on one ledger are thus served exactly in order, in one round.
- Where a branch has been passed while it called another ledger, the changes must fit as they were served and in the order of the starts. Other orders cannot happen to a tree that takes turns.

**Ways not taken.** Falling back to shared rounds after a missed deadline would let timing decide the verdict. Accepting whatever fits in the rounds would commit trees that the order of the starts rejects.

**Cost.** 16 bytes for each stretch of a hold, and for each segment. A tree still takes a round trip for each turn if its branches call other ledgers between their changes and the balance cannot serve them side by side.
Those calls must then follow each other.

**Tests.** `TestManyTurnsTakeFewRounds` and `TestRandomBranchesOnOneBalanceEndAsInTheOrderOfTheirStarts` in `internal/ledger`, and `tools/faults/many-turns-outlast-deadline.sh`.
