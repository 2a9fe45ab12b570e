# Checks that changed with format 6

A test or a fault script may be changed only into one that is as strict. A model that wrote none of these changes read each of them, from e06120f6 to 871eea5b.
It judged by reading, except where a row says that something was run. Where a fix changed what is right, "as strict" means that the new behaviour is demanded as exactly as the old was.

## Weaker

All but the row of `sim/cuts` have since been mended as their rows say. Another model has [read those mends](#the-mends).

| change | verdict | why, and what would make it strict again |
| --- | --- | --- |
| `TestAProposalBesideASwitchIsOrdered` is deleted | **WEAKER** | Its two seeds should have become a passing test. Seed 700367 still fails from format 4 to 5, because the simulator sends proposals with no expiry, which a ledger that has switched to 5 now declines. Run with an expiry on those, both seeds pass. Restore it so |
| The seeds across a switch go from 4 to 6, and from 5 to 6 | **WEAKER** | No world has formats 4 and 5 side by side, which is still supported. Run both tests with `newer: 5` too. With that expiry, their default seeds were run, and pass |
| `sim/cuts` now runs in format 6 | **WEAKER** | No seed has a peer in format 5, whose rules for cuts are still in use. Add worlds with such peers, and judge them by the old rules |
| CI, `tools/upgrade.sh` and `TestUpgrading` start from e06120f6 | **WEAKER** | CI no longer runs 397c831's binary beside this one, which `docs/upgrading.md` still promises. Add a run of `tools/upgrade.sh` with that binary and `FORMAT=4` |
| `TestRecovery` lets inst01 keep its data or be given a state | **WEAKER** | It passes if `recover` always replaces the survivor's folder, and no test demands the words "has all its data". Only the validator's own tests demand that verdict. Stop inst01 last, and demand the words again. Counting the other six by name is stricter |
| The client's `bank.expect` has a deadline of a minute | **WEAKER** | A deadline replaces the client's usual patience of 10 s, so every test of statements that uses it allows six times as long. Take it out. The tests of statements were run once without it, and pass |
| `TestAnOldSnapshotGivesAValidatorItsState` first marks every folder as the latest | **WEAKER** | Only folders of 397c831 and earlier need that, and they needed nothing before. Leave it out for those of e06120f6. That was run, and passes on both engines |
| The simulator renews a call's age after `order_depends` | **WEAKER** | It does so in every format, and the ledger only in format 6, so it could excuse a wound. Make it depend on the root's format. The seeds across a switch were run so, and pass |
| The judge of `tools/promises` takes blocks without certificates from any cut | **WEAKER** | Before format 6, only a whole cut may list them. Demand that the cut is whole or of format 6 |
| `rejected-line-is-paid-after-cut.sh` is unchanged, but `batch` now refuses its files | **WEAKER** | It sends no payment, and passes on one word from `accept`. Replace it by a copy with `--rows 1`, which gives up unless the first line is rejected and the second commits |
| `unlisted-period-leaves-holds-for-good.sh` differs from its finder's last version | **WEAKER** | It trades for 18 s in place of 32 s, and does not check that `health` names an unlisted period, so it could pass without its trigger. Take the finder's version |

## The simulators

| change | verdict | why |
| --- | --- | --- |
| The judge of `sim/cuts` | stricter | Parts of different runs are never excused. Whole cuts count as healthy, every ledger that lacks a deal must be named, and every peer must be registered. The two new excuses need an expulsion, which excused more before. One is broad: a holder may lack a deal if it has ever expelled a participant |
| Its worlds and clients | stricter | They add expulsions, a latecomer and slow peers, and `too_old` is no longer an answer. Seeds have shifted, but every case that was demanded still is. By its author's run, the 60 default seeds do not notice when `CommitsDenied` is off |
| A root may run a tree again within one attempt | as strict | It is a rule of format 6, and allowed only there: at most twice, under the first deadline, and only if two segments change one balance or a faulty ledger takes part. The first tree counts as aborted. Refusals were never checked against the deadline |
| The fleet's client sends again when it is told of a drop | as strict | That is the fix. The limit still counts from the first sending, and a silent drop still fails |
| The checks of formats in `sim/format.go` | as strict | Each message is judged by the older of the two formats, and stream heads still by format 4 |
| The mutant "competing branches are not noticed" | as strict | It is the same fault in the new code |
| `TestAnHonestLeaderStaysThroughTwoQuickRotations` is pinned to format 5 | as strict | That keeps its seed's world |
| `testbed`, `devnet`, `certifytest`, and the ledger's `upgrade` | as strict | They take a format, and proposals name their era |

## The ledger and its tools

| change | verdict | why |
| --- | --- | --- |
| `TestHoldersFollowACommitThatItsRootHasLost` | as strict | A resend must get the split outcome as a repeat, in place of `id_reused`. There is still one split |
| `TestAnIDFromBeforeThePeersRecordsDoesNotRunAgain` | stricter | An expected failure must now pass |
| Open proposals and observers: removing someone absent succeeds | as strict | Other impossible changes take its place. With the old refusal of an absent member taken out, the logs of formats 4 and 5 were run, and fail |
| The transcript `change` | as strict | It demands the new refusal at the root, and the old behaviour on another ledger |
| `turns_test.go` lets up to 2 ms pass | as strict | It does so only while there is no outcome, and demands the same endings |
| `hold/flow_test.go` | stricter | Its 2,000 seeds are unchanged, and 2,000 are added |
| The replayed logs, the old folders, and package `released` | stricter | Format 5 is added |
| `govern/draft_test.go` and `cli/bulk_test.go` | as strict | Format 4 takes one change a round. What remains is checked each time, and the end is the same |
| `cli/govern_test.go` | as strict | East now gets a removal, so the list of members shows that it has not admitted her |
| `batch/figures_test.go` | stricter | One expected failure became every cut of eight files. A new expected failure shows what is left |
| `--rows` and last line breaks in the tests of `cli`, and in `tools/promises` | as strict | The files meet the new demands, and the same outcomes are wanted |

## Validators and clients

| change | verdict | why |
| --- | --- | --- |
| The keeper's test | stricter | It has two more cases, for a removed seat |
| The poller's test, and two of the client's, use `synctest` | as strict | They count connections, requests and bytes, and the numbers are the same |
| `client/ending_test.go` and `flight.test.ts` state format 6 | stricter | The old demands stand there, and format 5 must not say "applied" |
| The client's mock names its cut, and takes no address twice | as strict | Only the set-up has changed |
| Three tests of pruned history first note a floor | as strict | They demand the same, and the API's adds that history with no floor is unavailable |
| `mark_test.go`: an earlier release's folder is stale | stricter | The old answer was the bug. Two cases are added |
| Tests' validators wait an hour for their disks when they stop | as strict | Giving up after 10 s was no failure, and a hang now is. The test of a hanging disk keeps the default, and also demands an error |
| Logs end with their test, and six old networks run at once | as strict | No demand has changed |
| `TestAFaultyBackupIsNamedAndChangesNothing` | as strict | It damages a log that is needed, and demands the checkpoint's exact height |
| Two tests that counted on a spare seat | as strict | Their set-up now makes sure of the case that they name |
| The shipper's bench, and the hosts of `contract` and of the ledger's scripts | as strict | They only have more fields and verbs |
| Other tests of `cli`, `client`, `contracttest`, `receipt`, `cut`, the ledger, the validator and the TypeScript SDK | stricter | They only add checks. The three old vectors of cuts were compared, and are unchanged |

## Scripts and judges

| change | verdict | why |
| --- | --- | --- |
| `same-cut-twice-loses-payment.sh` | stricter | A second spending, a receipt that verifies, or an accepted rival now each fail it alone. A refusal by `recover` no longer passes, and the ledger must go on |
| `second-loss-before-shipment.sh` with `CASE=sealed` | stricter | The rival must be refused, and the old checks follow a third cut |
| `later-ledger-cannot-be-founded-anew.sh` | as strict | It takes new keys, which is one of the two fixes that its finder named. Three commands must refuse the old keys, and the last checks are the same. A command that names the cause and then hangs would count as refusing |
| `lone-survivor.sh` | as strict | Its last check moved into `cuts.inc` unchanged |
| `id-probes-old-key.sh` and `settle-beside-earlier-release.sh` | as strict | The old binary is now the second argument |
| The testers' other scripts in `tools/faults` | as strict | They were compared, and are unchanged but for one comment. `forgotten-split-called-applied.sh` and `format-5-record-hides-second-loser.sh` are listed as expected to fail |
| The judge of `tools/promises`, after a cut | stricter | It now looks for overdrafts, overdue holds and vanished balances, and has one excuse fewer. With no cut it judges as before |
| Its driver no longer offers earlier cuts again | stricter | That had hidden a bug |
| `make race` | stricter | The same tests run, and most of the engines' now have several threads. Any report still fails it |

## The mends

A model that wrote none of them compared dc187bcc, ad3063ef, 64686142 and 4e03eebb with e06120f6. It judged by reading, except where a row names a planted bug.

| change | verdict | why |
| --- | --- | --- |
| `TestAProposalBesideASwitchIsOrdered` is back | **no longer shows its bug** | Its two seeds pass with the whole fix taken out. `TestAProposalBesideASwitchIsRefusedOrOrdered` is the guard: it fails if proposals are not judged on arrival, and if early offers are not judged again. Only 6 seeds in 10,000 showed the bug, and we have not searched for new ones |
| The seeds from format 4 to 5 are back | as strict | They have the old counts and the old cases. `checkWhole` still judges every proposal that has a bystander |
| CI upgrades from 397c831 again | as strict | The engines, rate and duration are the same. `TestUpgrading` follows the manual, which now starts from e06120f6 |
| `TestRecovery` | stricter | It demands "has all its data" of inst01 again, and names the other six |
| `bank.expect` | as strict | It has the usual 10 s again. Running its tests one at a time changes no demand |
| `TestAnOldSnapshotGivesAValidatorItsState` | as strict | Folders of e06120f6 get no help. Older ones get the step that the changelog asks of their operators |
| The simulator renews an age after `order_depends` | as strict | It uses the ledger's own rule, at the root's format |
| The judge's blocks without certificates | as strict, but untested | No test failed when it took them from any cut. `TestBeforeFormatSixOnlyAWholeCutStandsForACertificate` now does |
| `rejected-line-is-paid-after-cut.sh` | as strict, and now stricter | Like its finder's, it passed on the word "reject", even with advice that said the opposite. It now sends the rejected line again unless `accept` forbids that, and always checks the balance |
| `unlisted-period-leaves-holds-for-good.sh` | as strict when mended, and **asks less** since f9761f6f | Its finder's version wants the lock released while the peer stays in format 5. It now switches the peer, once `health` has advised that. That wait is the fix's stated cost, since an earlier abort could split two healthy ledgers |
| `forget_test.go`, in ad3063ef | as strict | It reads the same floor under a new name. That commit changes no other existing test |
| `strandedCluster`, in 4e03eebb | stricter | It makes sure that the block has been executed. One of its tests fails if an export does not wait for finality, and the other if a backup does |
| `TestLedgersThatDisagreeAboutEachOtherAreNamed` | as strict, and now stricter | It is new since e06120f6, and its mend demands one more warning. It caught four of six planted bugs. It now also has a cut that is not accepted, and a ledger that is expelled while it gets level |
| `scan-stops-at-hundred.sh`, against its finder's | stricter | The caps and the 200 loans are the same. The contract must now deploy, and at least 90 loans must commit |
| `put-rejects-sound-record.sh`, against its finder's | as strict about the time, and **asks less** of the finder's type | That type loses a field. Its finder allowed a refusal at start-up, and this allows a rejection of both calls, for any reason. It adds a type that loses nothing, which must be stored at both times |

## Against 397c831

A model that wrote none of these read them at 2ec11019. It saw each planted bug fail the check as it is now.

| change | verdict | what was done | planted bug |
| --- | --- | --- | --- |
| The simulator switches a ledger of format 4 that refuses turns | **was too wide, and still asks less** | It excused any tree on a ledger that had begun in format 4, even long after its switch. Some ledger must now have taken it to be in format 4 during the attempt, and two segments must change one balance. The switch stands for [a known issue](bugs/many-turns-outlast-deadline.md) | all competing branches get that refusal |
| An outdated `bad_statement` is excused | as strict | Only for a statement of an epoch that the ledger has seen end. The settlement is then proposed again, and the holds must go | every fresh statement is refused, which is now a mutant |
| `sim/cuts` has the usual deadline after the storm | as strict | The short one only makes leases lapse, and 397c831 had no such search. 60 seeds of each world with settlements also pass with the short one throughout | none |
| A skipped block beside a switch is excused | **was weaker** | It excused a leader that did not wait for its own switch. The switch must now be another leader's, be overdue, or follow an empty or skipped block | the leader proposes behind its switch |
| `checkEscrow` leaves out a tree that is to run again | **was slightly weaker** | It took the root's word. The simulator's own rule must now allow another run, and the first tree must be gone from the root | escrow counts net changes. None was planted in the excuse itself |
| `TestAProposalBesideASwitchIsOrdered` | **showed nothing** | It now also has worlds in which a proposal follows each switch at once, with three seeds that show the bug | the whole fix is taken out |
| The flipped cases of `rivals_test.go` | **asked too little** | `TestAScanBesideItsOwnCallSeesWhatWasThereWhenItBegan` demands what the scan saw, and the state afterwards | the scan sees the deletion if that came first |
| `anticipateOneMore` always proves its block | **lost a case** | `TestThreeSurvivorsKeepNoSignedBlockThatLacksAQuorum` has a block with one vote too few | the votes are not checked |
| `shelved` leaves out hidden files | as strict | They are writes that have not ended, which no reader sees | none |
| `TestTheBackupOfARivalCutIsNeitherCountedNorTouched` | **was weaker in one point** | It has two more rivals, but made each failure 10 s old. A sure rival must be reported at once again | that warning waits |
| `TestALedgerWhoseMachinesArePutBackWholeStaysStopped` | as strict | Images take the place of `validator restore`, and each backup has its own file. The demands are the same | none |
| `put-rejects-sound-record.sh` | **was weaker** | A rejection of the finder's type must now say that it would drop a field, or could not be read again | the script is made to expect another reason |
| `unlisted-period-leaves-holds-for-good.sh` | **asks less** | Its finder's demand is back as `holds-wait-for-format-5-peer.sh`, which is expected to fail. The `sleep 1` avoids the case of `old-peer-refuses-cut.sh`, and if it is too short the script gives up | the known issue itself |
| `late-deposit-is-ignored.sh` waits for its ledger to start | as strict | The probe only drafts a proposal, and b is still down when it is expelled | none |

## Since 2ec11019

A model that wrote none of these read them. It judged by reading, except where a row names a planted bug or a run.

| change | verdict | why, and what was done |
| --- | --- | --- |
| `TestARootsHistoryRefusesNoCallThatAnAbsentPeerHasApplied` and `TestADraftThatIsCalledEndedNeverRuns` | **were lost** | 266ac1e8 wrote other tests over their file. Both are back, unchanged |
| `cut-off-ledgers-never-meet.sh`, against its finder's | **was weaker** | It had four seats, no partition and no hold, and is now `lone-ledgers-never-meet.sh`. The new one has the finder's case and 75 s, and also reads the record. The finder's gives up in its set-up, since leavers now stay during the partition, so they must go after it. Our first limit for that, 60 s, failed: a leaver may need three polls, 30 s apart. It fails if validators seek no handovers |
| Two scripts and three tests that give `--guess` for a commit | **ask less, by design** | A true commit with no [voucher](vouchers.md) took no guess before. The scripts now first demand the refusal for that reason. The control of `cut-holder-guesses-against-applied.sh` must commit with no guess again |
| `sim/settlement.go` | **was too wide** | Ledgers of format 4 were also given consent to a guess, and a receipt. They get neither now |
| `sim/cuts/settlements.go` | **was too wide** | A commit that the ledger itself holds up is again proposed as no guess |
| `sim/cuts/judge.go` | stricter | Each case that it excuses was excused before |
| The excuse for a block that a switch has overtaken | **asked less** than at 397c831 | It is deleted, and [the leader is mended](bugs/leader-forgets-its-switch.md) |
| `checkEscrow` | as strict | We planted escrow by net changes in only those trees that their root may run again. Seed 1455 caught it, and would not have if all such trees were excused |
| `sim/format.go`, the pinned seeds and the mutants | stricter | The excuse is narrower, and the moved mutant still lifts the limit on stamps |
| `facts_test.go` | **lost a case** | Two tests no longer ran with unlocated raw ids in format 6. They pass there, and do so again |
| `versions_test.go` | as strict, and now stricter | It took the limit from the ledger. Versions 1,001 and the limit itself must now be refused too |
| `settle_test.go` | as strict | Only the set-up has changed, by the upgrade step for a new ledger |
| `TestASettlementAsksALaterLedgerThatOnlyTheRootHasRegistered` | **lost a case** | `TestACommitOnTheWordOfAnUnregisteredLedgerWaitsForItsRegistration` has that refusal |
| `TestAHolderStaysInDoubtWhileItsRootHasNotHeardAParticipant` | stricter | The doubt must outlast an expulsion, and a guess must end it |
| `TestTwoLedgersAloneMeetAfterReplacingAllTheirSeats` | **asks less** than the expected failure | It has a leaver running, without which nothing could pass, and it asks that one by hand. `TestAValidatorFindsALedgerWhoseKnownSeatsHaveAllGone` shows that validators ask by themselves |
| `table-footer-bit-crash-loop.sh`, against its finder's | stricter | The same bit of each table, with one start in place of three |
| `put-rejects-sound-record.sh` | as strict | It caught two planted bugs: a rejection at whole seconds, and one for another reason |
| The other expected failures that became plain tests | as strict | Each keeps its case, or has it in a cluster. An export now refuses the three heights, and a send over quota is fixed only from format 6 |
| Clusters get a roomy disk, and `TestUpgrading` ignores a filling one | as strict | They had depended on the free space of whatever ran them |
| The other changes in `cli`, `client`, the ledger, the validator, the SDK and `tools/faults` | as strict, or stricter | They add checks or cases, or move set-up into helpers |

## Up to 987a8912

A model that wrote none of these read them, and ran each.

| change | verdict | why, and what was done |
| --- | --- | --- |
| `TestSurvivorsWithoutArchivesKeepMoreBlocksThanACutCanList` | **lost two checks** | `TestSurvivorsWithoutArchivesCutAloneAndNameTheMissingHistory` has them again: survivors really cut alone, and an emptied seat warns of the missing history |
| `TestApproversCheckWhatALedgerOfFormatFourCannot` gives `--guess` | **asks less, by design** | A peer in format 4 gives no voucher. The proposal must be refused without that flag, and now the approval too |
| `TestACutBarsTheCallsThatReceiptsShowRejected` | stricter | It only gained a case and a demand |
| `TestANewcomerKeepsALeadThatCameWithItsHandover` | stricter | It has the expected failure's seed, and fails with its fix taken out |
| `TestTwoLedgersAloneMeetAfterReplacingAllTheirSeats` | **lost a check** | The seeker must again know the last set. The old case, with no leaver running, stands unchanged as the expected failure `TestTwoLedgersAloneMeetThoughEveryLeaverHasGone` |
| `cut-off-ledgers-never-meet.sh`, against its finder's | **allowed a second more** | It no longer looks after 75 s. It also reads the record and makes a new deal. It cannot demand that leavers go during the partition, since their staying is the fix |
| The simulator switches a ledger of format 4 that refuses turns | **asks less** than at 397c831 | [We see no way to give a turn there](bugs/old-peer-lets-arrival-decide.md) |
