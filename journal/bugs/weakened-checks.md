# Checks that had been made weaker

**Found by** a model that reviewed the code. Each was loosened after it had failed, and nobody else had checked the change. Another model made them strict again.

| commit | what was weakened | now | what then failed |
| --- | --- | --- | --- |
| 108506c | Any honest validator's sight of seat 0's return excused a change of leader | That counts only if seat 0 lies | Nothing |
| 108506c | The simulator's logs lasted at least one step | They may again keep one checkpoint, however young | [A first fix of another bug](rotations-wait-for-checkpoints.md) |
| 71b45ea | Checking a few signatures cost less than before | A check costs six units, or one for each signature if that is more | Nothing |
| 72c01c9 | A planted bug was sought from a chosen seed | `TestWholeValidatorsUnderASharpBurst` makes every seed a burst, and its first six catch the bug | Nothing |
| 72c01c9 | The rule on reads allowed for the largest proposal | It allows only for the largest block | Nothing |
| 114d340 | The search for cost repeated short sequences, and judged no total below 20,000 steps | It judges the total after every block of the input, and repeats nothing | Two faults of measurement, below |
| 2baeaa0 | A leader that had led for 10 s could waste 3 s more, and its test allowed 6 s more | The allowance is deleted, and the test has its old limit | The test of that allowance |
| 1f740f2 | `tools/promises` excused any rerun of a dry run that history lacks | History must list a run of that attempt, with that nonce, which had ended | Nothing, in all seven scenarios |
| e604561 | `tools/promises` gave a scenario's faults 4 minutes | They have 2 again. The liars have 17 s for each round, as when they had seven rounds and not eight | With only 2 minutes, the eighth round of liars did not fit |

**The cost of deleting the allowance.** An honest leader that is slow for about a second is replaced, as at 93253d6. `TestAFewSlowSecondsDeposeNobodyButLastingSlownessDoes`
demanded the allowance, so it became `TestASlowMomentDeposesNobodyButALongRecordExcusesNoSlowness`, which gives a slow leader 1.5 s in place of 8 s.

**The faults of measurement.** Memory is counted for the whole process. Pebble flushed the 256 large records of the set-up in the background, and idle blocks were charged
for that, so the set-up now waits for it. And each core has its own pools of interpreters and of scratch space for regular expressions. One small call that
met an empty pool was charged 40 KiB, so a measurement is confirmed on one core.

**A case that was never reached.** No seed had another ledger act on a block before any of its own validators had seen it become final. The fault `HoldUpFinality` brings that
about, and a large run must now reach it.

## The test with five validators up

Its second long limit was given to every seed, although only a validator that has taken a snapshot needs it. Now only those seeds have it.

With one fix taken out at a time, its 24 default seeds find the stall after a small retention (the half about snapshots), the slow seat that is needed, and the power cut after a
handover. `make mutants` repeats that. They find the climbing terms if both halves of that fix are out, since either half is enough here. The simulator has no CometBFT, and its archives and lists
of snapshots are models, so it cannot find the other causes. Those have tests of their own.

## The seeds of settlements

They catch a fence that holds up no commit, and a split that is not told. `make mutants` repeats that. Some thousands of them did not notice when the ledger let a guess come before
the deadline, or took a settlement that was approved before a fence. `TestAnAbortNeedsConsentAndWaitsForTheDeadline` and `TestAFenceHoldsUpTheRootsCommitUntilTheTreeIsSettled` demand those refusals.

## A second reading

A model that had written none of these changes compared each with 93253d6. It left the rules in the simulator's `cost.go` and `rules.go` to another reader.

| check | verdict |
| --- | --- |
| The simulator's logs | As strict. They keep one, two or a thousand checkpoints, with no least age |
| The cost of a check | **Lighter.** At 93253d6 each of the block path's tasks took 14 units, and a small check now takes 6. The default seeds of `TestWholeValidators` also pass with 14. The constant was left, since it shifts every seed, and there was no time to see each planted bug caught again |
| The burst's planted bug | 93253d6 had no bursts. The search begins at no chosen seed |
| The search for cost | 93253d6 had none. It judges every total, as it did before 114d340. `-input` was too lax, since it let each block off what a process's slow first block takes. It now runs the input once beforehand |
| A leader's allowance | As strict. The limits on debt are those of 93253d6, and so is the test's limit |
| Reruns of dry runs | The excuse is new, and needs a listed run that had ended. The excuse beside it, for a batch's rehearsal, looked only at an id's first outcome, and now holds for each |
| The time for faults | As strict: 2 minutes, and for liars 17 s a round where it was 17.1 s |

**A third fault of measurement.** After 310 s the search for costly holds reported six tiny trees at 23 times the CPU. A world's first scan and first foreign call took
0.2 to 1.2 ms, against charges of 200 to 300 steps. The set-up now makes such calls first, and they are still judged as blocks. That input now takes under half of the mix's CPU.
Nobody else has checked this change.

Each of the six searches then ran for ten minutes without a find. Their costliest inputs took 12.5 (arguments), 17.8 (Starlark), 10.2 (holds), 15.8 (state), 17.7 (messages) and
5.2 (handlers) times the mix's cost. Only those for holds and messages ran with the [new decoder](scattered-lists-cost-memory.md).

## The checks of leaders and of statements

| commit | what was weakened | now | what then failed |
| --- | --- | --- | --- |
| 5503f406 | A seat that had once been told to step down could lose any later term | Each validator excuses the one term | Nothing |
| 38e851ad | A leader far from its quorum could be timed out | It may not | 2 of 500 seeds at sites. A timeout now allows for a remote leader. Doing so for only 3 s failed another seed, whose leader rightly stayed near the other ledgers |
| 39218e93 | After any rotation, the lead of a calm ledger could pass through any seat | Only within one usual step of a handover, and only through a seat that has made no block | With no excuse at all, 1 of 300 seeds. Newcomers and elders wished for different seats, and agreed 10 ms later. That excuse is now gone too: [see how](../restoring-the-check-of-tenure.md) |
| fb6b19e2 | A ledger could refuse a sound statement of any peer that had handed over | Nothing is excused. The statements are signed as their block is made | The simulator's own certificate left out the rogue's branch |

Two of 450 seeds failed for other reasons. In one, a near liar voted rightly to notarize and wrongly to finalize. It still counted as near, so followers blamed an honest leader for the distant quorum's pace.
A seat now counts as near only while both its votes agree with the validator's own. In the other, the check was wrong: it excused a validator that missed a lying first seat's short term only if another
saw that term afterwards, and there all had seen it 5 ms before. It now looks as far back as ahead.

A further 1,400 seeds found [liars that passed the lead back and forth](liars-pass-the-lead.md), and three smaller faults.

- A forger could outlast 20 blocks, since a distant leader's first 16 may be its predecessor's, and a handover began that count again. A follower now knows who offered each block that it voted for.
- A new leader that thought another seat better placed wished to be passed over, while it made blocks, and two liars joined that wish. It now leaves its own place to the others.
- The check took a newcomer in the first seat, which the lead had passed over, to have been deposed, and so its return to be early. It no longer counts that.

`TestALeaderThatKeepsBlocksFromTwoFollowersIsReplaced` had two silent seats beside its lying leader, which is three faults, and looks just like [a lost site and a slow follower](../losing-a-site.md#on-separate-machines).
It now has one accomplice, with the same limit, and still fails without the rule that it tests.
