# Changed checks of format 8, and who has read them

A check that is changed is read by a model that did not write the change.

| change | verdict of its second reader |
| --- | --- |
| `repeated-revoke-never-succeeds.sh`, as it was first replaced | Less strict, since it no longer tried a repeat by name. 32484f5b has it assert exit code 2 for both forms |
| c4e1072e, waits for a later checkpoint | Stricter waits, and the same assertions |
| 178385ab, an election that passes over a newcomer | Looser, but rightly |
| b2104dbc and 377b37a2, early ids, lost ports and foundings | Right. The script for early ids no longer resends one that is still ahead |
| 8f3564c1, timers | Its two removed tests seem to have moved, but were not compared |
| 32484f5b, `cli/revoked_test.go` | Less strict, since it deletes the key's file before its check of exit code 2 |
| 6d298254, the mirror | Each change has a reason. The sieve's check of liveness is slightly weaker |
| aa9ae98a, the age of a refused attempt | Sound, but slightly too wide. dfe0e846 tightens it |
| 069f58c3, 79e728a3 and 85689a5e | The first is stricter. The second exempts only a cache. After the third, stray verdicts on timers go untried |

These have had no second reader: `aFailedCommitGivesNoAnswers`; the replacements of `platform-refusals.sh`, `quiet-chain-hides-lost-order.sh` and
`mirror-frozen-in-listing-keeps-its-turn.sh`; the tests that 59e4553d, 538c1c8d, 4058c2db and eaefcb9b changed; the exemption of `Answer.set_back_from_ms` in
`TestOnlyAnswersHaveGainedCertifiedFieldsSinceFormat7` and `TestWhatReleasedClientsVerifyHasNoNewField`; the key that 6d006519 lets an export leave behind;
the stand-in for TLS in `hidden.test.ts`; and what the simulator, the judge of `tools/promises` and the tests of migrations were taught of those fixes.
