# Nothing ran the race detector

**Found by** a model that reviewed the code.

**How it showed.** Two of the driver's tests failed under `-race`, and a new test of the API did too.

**Cause.** All three races were in the tests' fakes. Two hosts had methods with value receivers, which copied a field while the test wrote it.

**Fix.** The fakes are mended, and CI runs `make race` on the packages that have goroutines. It found no race in the product.

At first `make race` failed only on the detector's reports. It now fails on every failed test too.
We undid that for a time, since each run on a loaded machine failed other tests.
The last three were `TestValidatorsThatRestartWithoutAQuorumShowWhatTheyHad`, `TestABackupVerifiesOnlyIfALedgerCanRunOnItsLog` and
`TestLaggardsHearOfAHandoverOnLinksThatWereMadeWithoutIt`, at a load average of up to 387.

Steady load did not fail those three again, but pausing the test's process for some seconds did.

| test | cause | now |
| --- | --- | --- |
| restart without a quorum | [A fault in the product](slow-start-exports-old-state.md). It showed in 1 of 30 runs that were paused at the restart | The product is fixed, and the test checks what it did |
| backup | The test's fault, in 1 of 70 runs. The log had two copies of the call, as after a change of leader, and the test damaged only the first. Salvage rightly kept all four calls, which is the count of 104 | It damages every copy, and expects the same count |
| laggards | The test's fault, in 1 of 65 runs. That was the only run in which a slow founder fetched a snapshot, whose pin keeps old blocks. The laggards then caught up from blocks, and needed no snapshot | The founders cannot pin each other's snapshots once all of them are needed. With that fetch forced, the old test failed 8 of 8 runs and this one none. It still fails if handovers are not shown again |

Five other tests failed under the detector, because they depended on the machine's speed.

| test | cause | now |
| --- | --- | --- |
| `TestNoBackupPassesWithHistoryThatIsDamagedOrYetToBeCopied` | It cut the seats off from history, but not the leaver. After about six seconds a validator asks that keeper, and its archive becomes whole | The leaver ends before it can lend anything |
| `TestHistoryOutlastsRotationsThatAreQuickerThanCopying` | Seven rotations and the copying shared one deadline of 90 s. On a machine with a load of 70, the rotations took 80 s | Each rotation has that deadline, and so has the rest |
| `TestAFollowerThatHasCaughtUpAsksForNothingMore` | A follower rightly asks again when one feed is 0.9 s behind another, as a stall of the machine can make it | It runs over pipes on a clock of its own, and allows no request, where it allowed 23 |
| `TestHistoryThatThreeValidatorsKeepIsWaitedFor` | A reader gives up after 10 s without progress, and each failed round makes seven TLS handshakes. It failed again on a core that it shared with 36 busy loops | It runs over pipes on a clock of its own, with the same 10 s, and passed on that core |
| `TestALedgerComesBackFromTheBackupOfARunningValidator` | Its read of history had no deadline, so the first query had 10 s, where calls have 90 s. With 1.5 or 3 s added to each sync after the restore, it failed in the same way. Starving it of CPU did not fail it | The query waits as long as a call. With the same slow syncs the ledger answers, and the history is whole |

**Cost.** About three minutes of CI.

**A second reading,** by a model that had written none of this. The first change removes a race from the set-up, and keeps every check. The third is stricter. The second was weaker
than at 93253d6, since it gave the test eight times as long. The test has one deadline of 90 s again, which is longer only under the detector.

**The client tests' guard against hanging** was one minute in every build. Under the detector, `TestTwoLiarsCanHideNothingInTheirStreams` takes over 40 s of CPU time. On eight busy cores
it ran out of that minute, and so did a test beside it. The minute is now longer under the detector, and only there, as the validator tests' deadline is.

**The engines' conformance test could wait for a former leader.** "Orders, then falls silent" noted who had made a block, and waited until all validators named that seat. On a starved
machine the lead may move just after the block, on a timeout or back to the first seat. With twelve copies on two cores that happened after 6 of 48 blocks, and each time all seven named
the same new leader. The test now waits for silence, requires that all name the same seat, and orders another block if that seat did not make the last one.

**The test of strangers had one try.** It made 562 connections one after another, and the 50 oldest had to lose their places within 9 s of being made. On a starved machine it once
waited in vain. The connections are now made together, and a crowd that proves nothing in those 9 s leaves before another comes.

**The detector itself once crashed** in `internal/order/comet`, with a failed check of its own and no report of a race. The Go runtime gives all the timers of a `synctest` bubble one
context of the detector, and golang/go#78156 reports such a crash with that package. The two CometBFT tests on such a clock now run on one thread under the detector.
Other packages use `synctest` too, and have not crashed so far.

**A later run found one more race in a fake.** The client tests' scripted ledger replaced its archive while it was serving history. That now takes a lock.

## A second reading of the later changes

A model that had written none of them compared each test with what it was before.

| change | verdict |
| --- | --- |
| The test of strangers | Weaker, since a connection that failed no longer failed the test. It does again. Each crowd has less time than before |
| "Orders, then falls silent" | Weaker, since a wrong leader only led to another try. `TestAnUndisturbedLeaderStays` makes the old check once, for each engine, on a clock of its own |
| The client tests' guard | As strict. It is longer only under the detector |
| History that three validators keep | As strict |
| The first query for history | It has 90 s in place of the client's default of 10 s, like every call in those tests. What it checks is the same |
| Two debits that wait for a credit | Weaker, since the debits got the longest deadline, the credit five times the money, and the run 15 s in place of 10 s. The old case is back as `TestTwoOrdinaryDebitsAndTheirExactCreditAllCommitInTenSeconds` |
| The simulator's check of seniority | Stricter |
| One thread for tests with many timers | As strict. `make test` still gives them every thread |
| The lock on the scripted archive | As strict, but two other places replaced the archive without the lock. All three now take it |

## Eight failures at a load average of 270

Three were in `client`. In each the product did what it promises, and the test depended on real time. All three now run over pipes on a clock of their own, and so does
`TestAnEntryThatIsArrivingOutlastsAPoll`, which has the same slow link. Sixty busy loops on one core did not fail the old tests again, so each cause was shown with delays on that clock.

| test | cause | the new test fails when |
| --- | --- | --- |
| `TestABlockedOutputIsNotTheLedgersSilence` | The batch's first query has the same 5 s as its silence, and those had to cover the TLS handshakes. No line had been sent. With handshakes of 4.8 s the query is answered, and with 5.2 s it fails with "it has stopped answering" | Silence is the time since the last answer again |
| `TestAnAnswerThatIsArrivingOutlastsTheUsualPatience` | The link slept 220 times, and each sleep could end late. An answer is waited for for 30 s while it arrives. With 80 ms added to each sleep it comes in time, and with 100 ms the test fails with the same error | A query ends after 10 s although its answer is arriving |
| `TestAFollowerIsSentEachEntryOnceAndStillMissesNoneToLiars` | A panel that takes over 0.5 s is rightly replaced by a page from all seven. With every eleventh page late, 30 blocks took 65 pages and 50 counts, where the failure had 69 and 49. The test now requires exactly 30 and 60, where it allowed up to 60 pages and as few as 30 counts | There is no panel, or the counts are ignored |

Five were in `internal/validator`. The four ledgers that were running at the time all made almost no blocks for the same two minutes, and then went on.

| test | cause | now |
| --- | --- | --- |
| `TestALedgerComesBackFromALiveBackupThatFollowsAPeersProposal` | [A fault in the product](live-backup-outruns-slow-acknowledgement.md). The restored ledger stopped as rolled back | The product is fixed, at the second try, and the test is stricter |
| `TestALeaverKeepsItsKeysUntilItsHandoverIsOnDisk` | It blocked every disk and then waited for a call. A ledger runs only two checkpoints ahead of its disks, so the call had a few seconds, and after those it waited for ever. A pause of 14 s before the call fails the old test | It waits until the call has run or the ledger has stopped, and the call must commit once the disks are free. It passes with that pause, and fails if a seat reports the handover before it is on disk |
| `TestALiveBackupOfALaggardHoldsTheLastProposal` | The laggard is cut off for one call and one proposal, which took three minutes. A validator that has had no block for a minute rightly refuses a backup | Unchanged. It fails again if those two take over a minute |
| `TestHistoryOutlastsRotationsThatAreQuickerThanCopying` and `TestAKeeperFinishesThoughEverySeatThatItKnewWasReplacedWhileItWasDown` | Neither was stuck. Their first rotation took three minutes and later ones up to two, so the deadline of 450 s came in the fifth and the sixth | Unchanged. They run on real sockets and disks, and a longer deadline would only be weaker |
