# History that was kept was skipped, or called pruned

**Found by** a model that checked a record of requests (also `outage-reported-as-pruned`), and a model that tested the operator's tools (`history-gone-while-two-are-down`).

**How it showed.** Three validators had a retention, or were still copying, and two of the other four were down. `events` left out the older entries and exited with 0.
With a cursor it said that they were gone.

**Cause.** Both SDKs believed three answers of "pruned", and counted the validators that had the history towards the five that showed it gone. They also skipped to
the third lowest claim, past blocks that three validators could have. A statement gave the last validators only a second once five had pruned.
A newcomer that was copying history also answered "pruned" after one round in which its sources were silent.

**Fix.** A stretch is pruned only if five validators say so, since only then can three witnesses not exist, and a reader skips only as far as five agree. Otherwise
it is `unavailable`, which a follower waits out. A statement waits ten seconds for the last validators, and a caller's timeout is never `pruned`.
A validator that wants more history says that it is still copying until every other seat has answered that it lacks the next block.

**Test.** `TestHistoryThatThreeValidatorsKeepIsWaitedFor` and `TestAStatementWaitsForTheOneValidatorThatHasKeptIt` in `client`, `pruned.test.ts`, and
`TestHistoryIsNotGoneWhileASeatThatMayHaveItIsSilent` in `internal/validator/archive`.

**Cost.** If validators have pruned to different heights and one is down, reading with no cursor can be `unavailable` until it is back. A silent validator
delays a statement's `pruned` by ten seconds. Where history is really lost, a validator that starts while a seat is silent answers `unavailable` for it until
that seat speaks or is replaced.

All three scripts passed again after the later changes to the retention.
