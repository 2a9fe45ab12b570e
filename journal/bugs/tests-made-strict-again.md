# Tests that had become too lax

**Found by** a model that checked the tests which this release's fixes had changed.

Each test was made strict again, and was then seen to fail on a planted fault. None of them found a fault in the product.

| test | what it let pass | now | planted fault |
| --- | --- | --- | --- |
| `ordertest`, "replays its own log" | It counted the digests that came back, so a later block could hide a missing one | Each replayed height must come with its digest | Each engine forgets the digest of block 5 |
| `network.test.ts`, "reject a cursor…" | It ignored what it read while it waited for `pruned` | Each read that succeeds must list every filler, in order. It keeps its limit of 120 s, which only a failure uses up | The SDK leaves out one outcome, once |
| `pruned.test.ts` | It took any error for the sign that three had pruned, and ignored what it read | Only `unavailable` ends the wait, and each read must list every id | The same, and one false `pruned` |
| `TestNewcomerGoesOnAskingAndTurnsToThoseWhoHaveLeft` | It no longer read what had been copied while the keepers were down | It reads from block 51 to the end | A read stops after its first segment |
| `TestOnlyATrueRepeatOfAWithdrawalMayBeUnlisted`, which is new | Nothing tested the judge's excuse for an attempt that is told of a withdrawal | A true repeat passes. One with another height, one that started and one that is not marked as repeated each fail | The judge ignores the height, or the start |

`make race` heeded only the detector's reports, so a panic, a crash or a timeout passed, with the remaining tests unrun. Each package must now
run to its end. A planted panic, concurrent map write, exit, timeout and race each failed it. It also runs three tests of the command line.

An ordinary `go test -race` that must pass was tried, on four cores that had other work too, and was not reliable. One run failed in
`TestEverySeatChangesHands`, and the other in `comet`'s "withstands garbage", each on a deadline of 90 s. So for a time only `make test` judged the tests.

## A second reading

A model that had written none of these changes compared each with 93253d6.

| test | verdict |
| --- | --- |
| "replays its own log" | Stricter. It still awaits every block, and now each digest too |
| "reject a cursor…" | It waits for `pruned`, where 93253d6 demanded that at once, since a retention now spares the last checkpoints. It checks every read meanwhile, and its last checks are unchanged |
| `pruned.test.ts`, which is newer | It dropped repeated ids, so an outcome that was listed twice passed. It now drops only refusals |
| `TestNewcomerGoesOnAskingAndTurnsToThoseWhoHaveLeft` | As strict. It reads the same blocks. It now expects `Copying` while the keepers are down, as the manual says |
| `TestOnlyATrueRepeatOfAWithdrawalMayBeUnlisted` | Sound. It is newer, and tests both sides of the excuse |
| `make race` | Too lax, since a failed assertion passed. It is now an [ordinary `go test -race`](no-race-detector.md) |

Under the detector, and only there, the deadlines of 90 s are five times as long (`internal/testing/race`). One whole run on four busy cores then had two failures, which the old
rule would have hidden. `TestALongStatementComesInSheetsEvenWithinOneBlock` counted sheets whose size follows the time of a fetch, and now has a clock of its own. The deals of
`TestABurstOfLegalDealsDoesNotKillAStream` missed their deadline of 10 s, which is now stretched in the same way.
