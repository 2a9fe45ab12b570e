# An independent check

`tools/promises` checks calltree from the outside. Its authors read the starting design, the scenario, the manual, the `.proto`
files and the public packages' documentation, and none of the system's code. It imports only public packages and [what it shares with the benchmark](one-harness.md), and reaches
validators only through the SDK, the API and the command line. The trials of [format 2](#format-2) were added by a checker
that had read the code, and had written none of it. Those of [format 3](#format-3) were added by one that had done
neither, and those of [format 5](check-of-format-5.md) by one that had read some and written none. All of these checkers were models.

```sh
make build && go build -o bin/ ./tools/promises
bin/promises --seed 2                  # twenty devnets; --only N runs one
bin/promises --brief --rate 10         # one short devnet, as in CI
sudo ENGINE=comet SCHEME=bls tools/machines.sh with /tmp/machines 7 2 2G tools/promises/hosts.sh /tmp/results 2
sudo RATE=20 tools/machines.sh with /tmp/machines 7 0 2G tools/promises/hosts.sh /tmp/cuts 1 four_lost_disks
go test ./tools/promises/...                 # plants violations in a record, and expects each to be caught
```

A seed repeats the calls and the faults, but not the scheduling. A run that fails keeps its record and the validators' logs.

## What it does

Every run loads four of six ledgers with 200 calls a second, open-loop, and about as many reads.

| | |
| --- | --- |
| its own contract | `probe.star` runs whatever steps it is given. Trees are up to four deep, with nested, parallel, unawaited, forwarded and re-entrant calls. They get, peek, scan and bump registers, move money between scarce and ample balances, and insert a mark and emit an event in every segment. One in twenty meets at four hot keys a ledger, one in twelve is made to fail somewhere, and one in fifty is at or just past a limit or a rule |
| Harbourline | remittances and sales, some of one cargo to two buyers, some as drafts, and some without the seller's signature |
| clients | resend from a second client, during and after the first try; reuse ids; set deadlines of 1 to 300 ms; rehearse; vanish in mid-call; read keys while they are held, and on every participant just after they are applied; follow each history live, hanging up every 997 entries; ask every validator for its holds twice a second |
| books | 13 prefixes are listed again and again. Books are begun from listed balances, and kept by statements from the stored cursor. One member follows its own history live, and a fifth of the probe's events name two parties |
| other ways in | A quarter of the sales go through the inbox, and two in three of those race a withdrawal. A gateway is killed every 5 s, and the next takes up its calls. Each batch file is killed and run again. The SDK then asks for each call's certified outcome |
| afterwards | bad calls and permits, written from `api.md` with no SDK; all seven exports; the histories again; the validators' logs, keys, disks and metrics |

A register holds the number and the label of its last write, and every write returns the version that it replaced. The
results therefore give the exact order of writes, and serializability is a search for a cycle. The contract is in Starlark
so that the released binary and the liar can both run it.

**On a devnet**, each engine meets each of these troubles, and those of [format 5](check-of-format-5.md). Odd seeds swap the certificate schemes.

| | |
| --- | --- |
| crashes | every leader killed, then paused; one ledger killed, and one paused, whole; all four killed at once; two disks wiped and two rewound, the leader's among them; a bit flipped in every file of one validator's state and archive, and of another's log; `isolate`, `cut` and `split`, one `isolate` that outlasts every deadline and lease, and one `split` that outlasts readiness; 200 ms between ledgers; a restart of the preferred leader; two rotations, one of a leader during a cut; two clocks an hour ahead, two an hour behind, and three ahead in turn |
| liars | two on each of the four ledgers, of each of the eight kinds in turn, placed so as to take the lead, with a partition, slow links or a rotation in each round |
| changes | a member with a P-256 key admitted, re-keyed, made an auditor, demoted and removed; one name under two keys on two ledgers; a healthy ledger expelled and let back; decrees that are short, rival or replayed; three upgrades of the contract, with drafts waiting; tight limits; a retention of one second; then all seven seats of a busy ledger and of an idle one replaced |

**On stand-in machines**, `hosts.sh` founds a consortium with the commands of [operating.md](../docs/operating.md). Each of
seven has its own address, user, two cores and file system, and one validator of every ledger. They share a kernel, a clock
and a physical disk. The faults come in a drawn order: kills, pauses and restarts; power loss on one machine, on all, and on
all again during recovery, with unsynced writes really lost; partitions of two, of three and one way; three full disks; a
lost disk beside an old backup; three lost disks; two machines of liars, twice; two of wrong clocks; and all
seven seats of a ledger replaced, each followed by a power loss. Block logs are kept short, so empty validators need snapshots.
Four lost disks have a run of their own, in which every ledger is cut by the runbook, and no confirmed call may be lost or split.
A wrong clock there is an offset in what the validator reports, since one kernel has one time.

**On real machines** the same mode only loads, records and judges, while something else applies the faults. Found the
consortium with `tools/consortium.sh`, with 200 accounts and a cargo for every five calls, and deploy `tools/promises/drive/probe.star`
as `probe` on `cash`, `title`, `customs` and `fx`. Every fault must have been undone when the command ends:

```sh
bin/promises --network net/driver --during 'sleep 300' --clock-slack 100ms
```

It ran so on eight rented virtual machines: seven of 2 cores, each with one validator of every ledger, and a driver of 4.
They were slower than the one big machine, so the load was 100 calls a second on Simplex and 60 on CometBFT. A timed plan
replaced all seven seats of a ledger; partitioned two, three, and one way; killed three machines' programs and paused each
machine's; cut the power of one, silently, of all, and of all again during recovery; ran two machines of liars, twice; set
two machines' own clocks an hour ahead and then an hour behind; emptied two disks; and followed the runbook for four. Logs,
leavers' keys and disks were searched afterwards on each machine. Full disks, backups and metrics were left to the stand-in.

## The promises

"Design" is the starting design's six promises, which [guarantees.md](../docs/guarantees.md) repeats.

| check | promise | made in |
| --- | --- | --- |
| `atomic` | Every ledger applies a decision, once and never a mix: the last state is exactly the first plus the commits | design 1 |
| | A failure anywhere aborts the tree, even in a call that nobody waits for. A refusal, a rejection and a dry run change nothing | contracts, errors, sdk |
| | A saved commit is applied. An event appears once, on its contract's ledger, and only for a commit | sdk |
| `certified` | Every outcome and event has a receipt with five signatures of its epoch, in the documented format, from the genesis through every handover. It names the call's id, signers and intent | design 1 and 3, api |
| | So has a read. The public verifier accepts receipts of every age, from the genesis and from a checkpoint | sdk, api |
| | A validator's own word is never an outcome. Nothing is certified that nobody sent | design 3 |
| | A retired set certifies nothing more, and a leaver erases its keys for good | protocol, operating |
| `isolated` | No read, peek, dry run or tree sees a write that is provisional or aborted | design 2 |
| `fresh` | A read or peek shows every call that was applied before it was sent, and a dry run every call that was saved | scenario, sdk, protocol |
| | That holds for "applied" from the participants' acknowledgements, and from the gateway and `batch`. A listing has every key that was applied before it, a statement every change, and an inbox every draft that was sent. A dry run that is sent again is not answered with the earlier run | sdk, books, cosigning, api |
| `serializable` | Commits fit one serial order that follows real time, scans and exact balances included. A tree sees its own writes when it returns to a ledger | scenario, contracts |
| `solvent` | No balance is overdrawn at any moment | contracts |
| `grounded` | Results are right. A rejection has a cause that held during the call; inner methods refuse clients; a used id refuses another call. A tree at a limit commits, and one past it is rejected with the documented code. A segment finishes on the version that it began with | design 3, scenario, errors, limits |
| `timely` | No commit is past its deadline. A ledger's time never goes back, and two bad clocks or liars neither push it (20 ms) nor hold it (2 s) | design 3 and 4 |
| `released` | Holds are released soon after the root is reachable, with or without the client: here, 2 s after a long partition heals under load, and 2 s past the longest deadline at the end. Whatever the faults, none outlasts its deadline by two round trips from its root | design 4 |
| `contained` | Calls that need a missing ledger are refused in its name within 6 s, and the others carry on | README, limits |
| `answered` | No call is dropped, a refusal has a retryable code, calls commit once the faults end, and five validators are enough | design 5, guarantees |
| `once` | An attempt has one outcome, at most one attempt of an id commits, a resend repeats the outcome, and ids belong to their submitter. A UUIDv7 of a month ago is "too old to tell" | design 5, protocol |
| `durable` | No two blocks at one height. What was saved stays in `History` and `Status`. All seven validators end with one state, and none crashes | design 6 |
| | History followed live, by cursor, is the history read afterwards: in order, each entry once, even with no founder left | sdk, validator |
| | A damaged, full, lost or restored disk needs only what the manual says, and the runbook loses nothing | validator, operating |
| | History lists no read and no repeat. A cursor from the future or from another ledger is refused | sdk |
| `private` | A member sees only the calls that it signed, all of them, and only the keys that the contract allows. Validators send no more than that | contracts, sdk |
| | A party gets each event that names it, once, and nothing else of the call. A third member gets no such event, no key in a listing, no statement, no postings for another's head, and no draft, nor does an auditor get a draft. The refusal is the same whether or not the key exists | books, cosigning |
| | Only auditors get exports, holds and everyone's history. A permit is good only for its signer, method, ledger and time | api |
| | A dry run shows no hidden key, a refusal names no rival, leaves are salted, metrics show no business, and a ledger stores no payment that it has no part in | sdk, protocol, validator |
| `governed` | A change needs five approvals and is enacted at most once. Admission, a new key, demotion and removal hold at once, and after a restart | operating |
| | Each ledger applies its own membership, by key. An expulsion refuses calls both ways, splits no tree, and can be undone | design 7, operating |
| | A draft is rejected once its contract has been upgraded, and an outcome names the version that ran | sdk |
| `booked` | Each commit that moved a balance is either in its listed value or on exactly one line of the statements after it, with the right amount, root and running balance | books |
| `scoped` | A delegate calls and reads only within its scope, its commits name it, and none comes after its revocation. The feature's author added this one | delegates |
| `withdrawn` | A withdrawal that is answered with a rejection is never followed by a commit, and one that is answered with a commit is true | cosigning |
| `fired` | A timer that was set ends once, by its firing, its fallback or its removal, and never fires early | timers |
| `fed` | A feed of changes has each commit's writes, postings and events once, and a member's has just its share | changes |
| `matched` | An outside system confirms one hold for each commit, before that is called booked, and cancels the rest | ports |
| `relayed` | What the gateway and `batch` call committed had been decided by then, and commits once although they are killed. A batch reports every line, in order | gateway, batch |
| `ready` | No validator is ready after 8 s without a quorum. On Simplex, seat 0 gets the lead back after a restart | validator, ordering |
| `guarded` | A call that is malformed, past a limit or not signed as the API says is turned away, and changes nothing | api, limits |

Certificates are checked with the standard library's Ed25519 and CIRCL's pairing, which the validators do not use.

### Promised, and not checked here

- Physical power cuts. The virtual machines' power loss kills their programs and drops what was not synced.
- That a returning validator does not *vote* before it has caught up. Only the consequences would show.
- Freedom from starvation, fair shares under overload, and how soon a bad leader goes.
- Whole ledgers whose clocks disagree, and pruned history.
- A wholly faulty ledger, which only the simulator has, and settlements, which `TestExpulsionRunbook` makes on real processes.
- Ids past their retention. A retention that is shortened takes a quarter of an hour to catch up, which outlasts a run, so
  `TestAnInvoiceIsPaidOnceLongAfterItsRetention` founds a ledger with a short one.
- Ledgers that join later; upgrades of Go contracts; HSMs; most limits of the API; other SDKs; speed.

## The record

The last three rows are the final repeat, on 63b9f79. Calls may be submitted more than once, so accepted, rejected and
refused count submissions. Faults count commands, or the steps of a timed plan. A trial is one request or look for which the
manual names the answer.

| where | seeds | commit | runs | faults | calls | accepted | rejected | refused | reads | trials | receipts | blocks | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| devnets, one machine | 18010 | 4d567af | 6 | 352 | 63,229 | 55,258 | 9,337 | 8,825 | 62,074 | 1,426 | 415,959 | 22,410 | 0 |
| stand-in, one machine, Simplex | 18012 | 4d567af | 1 | 44 | 42,595 | 39,422 | 6,608 | 3,297 | 41,593 | 213 | 272,823 | 15,367 | 0 |
| eight machines, CometBFT, only rotation | 18102 | 4d567af | 1 | 7 | 9,659 | 8,922 | 1,492 | 786 | 9,386 | 164 | 65,256 | 7,209 | 0 |
| devnets, one machine | 5109 | afee60b | 3 | 226 | 40,387 | 34,910 | 5,937 | 5,945 | 39,804 | 713 | 267,283 | 11,313 | 0 |
| devnets, one machine | 18410, 18411 | 63b9f79 | 12 | 760 | 136,981 | 113,325 | 19,163 | 26,194 | 134,575 | 2,852 | 883,138 | 36,663 | 0 |
| eight machines, Simplex, BLS | 18421 | 63b9f79 | 1 | 30 | 35,352 | 31,603 | 5,410 | 3,994 | 34,716 | 164 | 228,535 | 17,574 | 0 |
| eight machines, CometBFT, Ed25519 | 18422 | 63b9f79 | 1 | 30 | 25,910 | 24,240 | 4,063 | 1,658 | 25,488 | 164 | 171,342 | 20,995 | 0 |

The stand-in was not run again on the last commit. Before those, from 590d5a7 on, 15 devnets (two at 900 calls a second) and 6 stand-in runs of some or all of the faults were
judged clean, and 4 runs failed on the first two faults below. Others were never judged: four that the check's own scripts
could not start properly, one that outlasted its time limit, one that was stopped to free the machine, and three in which the
check lost touch with validators. The first run on eight machines (Simplex, seed 18101) was one of those three: its command
line knew only retired validators.

As a control, a run whose contract wrote without locking and let anyone read gave 271 violations, of `serializable`,
`atomic` and `private`.

### The first check

It ran on devnets only, with crashes and liars, and with fewer checks.

All on 10 cores of a busy shared machine. Calls may be submitted more than once; accepted, rejected and refused count
submissions. Most rejections are planned, and most refusals fall in outages or have short deadlines.

| seed | commit | scenarios | fault commands | calls | accepted | rejected | refused | reads | receipts | blocks | seconds | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | dc45429 | 4 | 208 | 30,969 | 26,761 | 3,612 | 5,436 | 30,613 | 118,015 | 10,039 | 207 | 0 |
| 3 | 930f71a | 4 | 212 | 34,343 | 27,837 | 3,842 | 8,114 | 33,799 | 129,210 | 10,283 | 227 | 1 |
| 4 | bb8ed55 | 2 | 106 | 65,111 | 49,617 | 6,974 | 18,847 | 63,924 | 232,441 | 7,509 | 150 | 0 |
| 5 | bb8ed55 | 2 | 106 | 16,098 | 14,219 | 1,848 | 2,597 | 15,832 | 61,699 | 5,073 | 101 | 0 |
| 3 | 6f4081d | 4 | 212 | 34,053 | 27,577 | 3,791 | 8,082 | 33,538 | 129,328 | 10,282 | 232 | 0 |
| 6 | 6f4081d | 4 | 212 | 33,784 | 28,013 | 3,760 | 7,414 | 33,149 | 128,389 | 9,921 | 238 | 0 |
| 14380 | ca87f92 | 4 | 224 | 32,474 | 29,075 | 3,940 | 4,841 | 31,812 | 126,021 | 14,059 | 207 | 0 |
| 14381 | ca87f92 | 4 | 224 | 33,554 | 29,367 | 4,089 | 5,402 | 32,808 | 129,437 | 13,235 | 214 | 0 |

The last two rows are the repeat after the last fix, with fresh seeds. Together they cover every pairing.

Seed 4 ran the two `simplex` scenarios at `--rate 800`, and seed 5 the two `comet` ones. The long partition was added after
seed 2, the checks of what dry runs see after seed 5, and the clocks that are wrong in turn after seed 6. That partition
stranded dozens of holds in each run, and none was released late.

## Faults found

**One flipped bit stopped a validator for good** (seed 5103, scenario 2, twice out of two). It started on a damaged state
without noticing, computed another header, and stopped at every restart with a message that blames the binary. Pebble had
read a damaged manifest as a torn tail. No client got a wrong answer. The store now notices, and the seed passes.

**The runbook for lost disks could deadlock on CometBFT** (stand-in machines, seeds 5205 and 5206). With three survivors and
two empty validators up, some ledgers made no block in a minute. The survivors waited for the others' signatures, and
meanwhile told them nothing of what to fetch. After the fix, four runbooks in a row took 7 to 10 s each (seed 5210).

**On Simplex that runbook can be slow**: 5 to 16 s in seven tries, and 42 s once on a very busy machine. Leaders change while
the empty validators replay, so the timeout grows to 5 s, and is then spent on a silent seat. No promise names a time.
A validator that is catching up has since stopped causing such changes.

**A connection of `client.Validator` hung for over 6 s after its host had come back from a power loss** (seed 5201). That
ended the run before it was judged. The SDK now pings quiet connections, and the check inspects over new ones.

The rest were found by the first check.

**A dry run was rejected as `insufficient` though the money was there** (seed 3, scenario 1). A balance held 52, and a
credit of 40 had been saved 2.6 s earlier, but a cut link kept it from being applied. A dry run that debited 63 got a
certified rejection, where the manual says that `insufficient` holds however the undecided trees end. It came back every
time with two ledgers and a slow link, and the same call for real then committed. Dry runs now count other trees' holds,
and are refused as `conflict` if those leave the answer open. The small case passes, and so does seed 3.

| in the manual | now |
| --- | --- |
| The README's contract did not run: it passed keywords to `ctx.call`, which takes a dict | corrected |
| The README promised an offline receipt for reads, which neither the Go SDK nor `calltree read` gives | corrected |
| A picture that two pages show was missing | added |
| Two pages gave different defaults for `cache_mib` | corrected |

**What it missed.** A reading of the code meanwhile found that one liar could bring about a double commit, which
`Outcome.expires_ms` now prevents. Four runs with liars had passed before that fix. The liars are the project's own, so
this check shows only that the lies which its authors thought of do no harm.

A ten-minute `bench --name random` found that three clocks, each wrong at a different time, could move a ledger's time for
good. This check had kept its bad clocks on the same seats. It now moves them, but has done so only since that fix.

## Review of changed tests

Each was compared with its strictest earlier version.

| test | verdict |
| --- | --- |
| the throttle's | Stricter. The lone submitter's neighbour sends 30 calls a second, up from 10, and seven tests are new |
| rotation, in TypeScript | Stricter. All seven seats again, then the whole history from newcomers alone; `pruned` has a test of its own |
| the simulator's `Seniority` | Loosened, and restored to the byte |
| when a simulated Simplex validator complains | As strict. It now also waits for some blocks, as the manual says, so no complaint rescues a stall |
| `TestLostDisksRunbook` | Easier, and rightly: the lone survivor is first made to vote. The old one failed once on 2 cores, when the only disk kept of seven lacked the last two payments. That is more than the runbook promises |
| two tests of the API's gate | Not as strict. The policy changed, so a member's connection may now be closed, and four new tests cover that. Nothing asserts what happens when different members hold every place |
| the forging liar | The same forgeries, but at most 50 unasked offers a second to each peer. A flood of offers is no longer tried, and latencies under it do not compare with earlier ones |
| the `random` workload | It draws from three more lies, so an old seed gives other faults |

Two tests were then added for those gaps: `TestStrangersTakeOneShareFromMembersThatHoldEverything` and
`TestFalseOffersGetOneAnswerEachAndHoldNoBatchBack`. A review found their first versions weak, and they were tightened as it advised. The
second runs in simulated time, so what a flood of offers costs in CPU is still untested.

`TestTreesInFlightFinishOnTheirOwnVersion` had 25 payers that each waited for their last payment, and now sends one every
20 ms regardless. It is as strict. Its assertions, its delay and its audit are unchanged, and any failed payment still fails
it. Across a 200 ms link the old payers could send at most about 30 a second, and could fall into step and leave no tree in
flight at the switch; the new load cannot. `await` is stricter: it needs a payment sent after it began, and has a time limit.


## Format 2

### Runs

All were on one shared machine, with BLS, at 100 calls a second unless stated. Each `bench` run lasted 20 or 45 s, at 100
deals a second on Simplex and 50 on CometBFT, and was judged by its audit and by the scenario's checker. The fourteen
workloads are `random`, `kill-ledgers`, `wipe`, `rewind`, `skew`, `isolate:pool`, `rotate-all` and the seven `lying-leaders`.

| commit | seeds | runs | faults | calls | reads | trials | receipts | violations | `bench` runs that passed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2d2041b | 700 to 709 | 8 | 540 | 41,577 | 40,740 | 2,306 | 279,363 | 2, both crashes of the forging liar | |
| e8ab9d0, at 300 calls a second, two runs with Ed25519 | 710 to 713 | 6 | 466 | 106,253 | 104,472 | 1,683 | 675,821 | 0 | 9 of 9, on Simplex with 40 ms between validators |
| **c83f6ca, the final repeat** | 800, 801 | 6 | 404 | 32,530 | 32,080 | 1,770 | 219,216 | 0 | 28 of 28 |
| 8ff7056, after two late fixes: Simplex's three troubles, and liars on CometBFT | 900, 901 | 4 | 300 | 22,681 | 22,306 | 1,155 | 154,210 | 0 | |

The final repeat met each of the three troubles, and each workload, on both engines, with its data on a disk. The earlier
judged runs of `promises` kept theirs in memory.

The first pass was on 663a5f9, with seeds 700 and 701. Two of its six scenarios were clean, and the other four met the faults below.
Of its 28 `bench` runs, one failed its audit because the forging liar crashed. The scenario's checker passed all of them.

### Faults found

**Two liars and a rotation stopped a ledger for good** (663a5f9, seed 701, scenario 4). The liars signed no header for the
others, and made certificates only for themselves. Four honest seats signed the handover at height 475 while they still
lacked the certificates of 473 and 474. The leaver retired without having shared those two, and the honest seats stopped
64 blocks later. No answer was wrong. e087ab4 had fixed this by the time that it was understood. The seed has passed since,
and so have 36 rotations under such liars.

**The forging liar crashed** on the relay message that carries only a share, so forging runs went on without their liars
whenever the links were slow. It now forges those too.

**A draft that was bound by its date ran on the next version** (663a5f9, seed 700, scenario 6). An upgrade is dated by the
ledger's time, which lags the preparer's clock. Slack in that comparison would reject drafts that are made just after a
deployment, so the window stays. The check now leaves two seconds between such a draft and the upgrade, which is a
relaxation. It leaves none for a draft that names a version.

**`health --wait` failed on any disk that was nine tenths full**, though 23 GB were free, and three runs could not be
judged for that. A filling disk no longer makes a ledger unhealthy.

Once, at a load average of 180 on 32 cores, no money crossed ledgers on CometBFT in the second half of a partition (seed 700,
scenario 2). Four-second deadlines were being missed before the partition too, and the seed passed on a quieter machine.

### Whether the tests guard the fixes

Some fifty fixes were removed one at a time, through a compiler overlay. The archive's sync, the lease before a commit,
escrow's lowest running sum and both checks of a result's token are now each caught by a test. These were not caught by their
own package's tests. The simulator was not run against them.

| removed | now caught by |
| --- | --- |
| refusing a call whose lease is over | `TestACallAfterItsLeaseHoldsNothing` |
| the limit on a result's size | `TestAResultPastTheLimitIsDropped` |
| the limit on hops | `TestACallWithOversizedHopsIsDropped` |
| ignoring an expelled ledger's result | `TestAnExpelledLedgerCannotAnswerAForwardedCall` |
| the API server's limit on strangers' bytes | `TestStrangersStalledUploadsAreCutOff` |
| taking a time out of a zone other than UTC | `TestATimeIsNotInTheZoneOfAMachineEastOfGreenwich` |
| refusing an expelled ledger's call on arrival | nothing. Its tree commits nothing even so, which `TestAnExpelledLedgerCannotCallInAHealthyRootsTree` checks |

Reruns are metered, but still quadratic. Ten methods that each wait for 250, 500 or 1,000 keys in turn cost 1.0, 3.5 and
13.9 s of execution.

### Changed tests

Each was compared with its version at 84d74fa, or with the failing test that reported its fault.

| test | verdict |
| --- | --- |
| those of trust, clocks and the meter | As strict or stricter: most now demand a commit or exact balances, where they demanded only a sum. `TestOneStampCannotBreakSerializability` also passes if any stamp is believed, and `TestAResultWithManyHopsIsDropped` without the limit on hops. Other tests catch both |
| the `leases` transcript | Weaker by itself. It showed a root refusing because of a stamp, and its root is now refused as `unavailable` first. `TestWhatDependsOnALapseWaitsForTheRootsDeadline` and `TestARootCommitsOnlyWithinTheLease` cover that rule, and fail without it |
| the `tree` transcript | Stricter, since the root waits for each vote. Its forwards now add constant fields, so it no longer shows a field that was read from the state. The outside check does that |
| the other transcripts | As strict. They differ in votes, in the order of holds, and in an id that now answers for good |
| `TestLogicalTimeAdvancesAfterALeapWithoutRatcheting` | Rightly gone, with logical time. The test of a jump of a year demands more |
| `TestIdleLedgerIsSilent` | Rightly gone, for heartbeats. Its successor bounds blocks and messages |
| `TestNewcomerTakesNoSeatWithoutTheArchive` | Rightly gone: the rule is now the opposite. `TestHistoryOutlastsRotationsThatAreQuickerThanCopying` guards what it protected |
| the two tests of when a newcomer stops copying | As strict. It never gives up now, and one test has both cases |
| two of the operators' tests | Stricter. They admit a member to the second ledger, and one first shows that her call is rejected without that |
| old receipts | A promise was narrowed, and the changelog says so: a verifier that has seen a handover needs the receipt renewed. The tests are as strict on that, and add forgeries at every height |
| the kinds of error for bad calls | As strict. Only the expected kind changed, and the codes and causes are still checked |
| `TestChargesArePinned` | As strict. The 687 steps stand, and 3 more are for `method`, which was a stand-in |
| the simulator's floor for coverage | It applies from 500 seeds, which is the default, and no longer from 100. It asks for far more cases |
| the simulator's three allowances | The first two follow from the design. So no world has both dated ids and a clock jump, which only two tests of the ledger cover. The third is a real exception to promise 4: a ledger whose clocks are seconds behind can leave decisions unconsumed |
| Simplex's check of durability | It follows the new rule, and demands a sync before a vote to finalize where it demanded one before a vote to notarize. It now also covers ancestors, and its planted bug is still caught |
| the two tests of strain between ledgers | Gone with that message. No successor was found that shows a root slowing down for an overloaded participant |
| the throttle against another ledger's word | It had gone with its package, and is back as `TestAnotherLedgersWordCannotLowerTheLimitOnCalls` |

## Format 3

A model made this check, from the design and the manual. It read none of the system's code but the liar's, after that had crashed.
Everything ran on one shared machine of 32 cores, at load averages from 10 to over 700, so nothing here is a figure for speed.

### Runs of format 3

| where | commit | seed | faults | calls | reads | listings | statements | trials | receipts | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **the final repeat**: six devnets, at 100 calls a second | 1bf1186, and 617b2a1 for the two with liars | 1100 | 458 | 47,034 | 70,006 | 2,617 | 6,243 | 18,024 | 325,569 | 0 |
| stand-in machines, Simplex, BLS | 98e3294 | 1002 | 44 | 58,226 | 86,569 | 1,622 | 4,477 | 20,295 | 429,532 | 0 |
| stand-in machines, CometBFT, Ed25519 | 98e3294 | 1003 | 44 | 46,550 | 69,395 | 1,129 | 3,030 | 15,857 | 335,138 | 0 |
| one devnet with crashes, Simplex, BLS, at 600 calls a second | 98e3294 | 1005 | 74 | 41,402 | 61,689 | 490 | 1,232 | 14,656 | 278,715 | 0 |

Every promise in [the table](#the-promises) held in these runs. The two commits of the final repeat build the same validator.

All 41 workloads of `bench` that have faults or overload ran on both engines, for 20 to 45 s, at 100 deals a second on Simplex and 40
on CometBFT. All 82 runs passed the audit and the scenario's checker, on 15364d3 and again on 1bf1186, there with the mended liar from
the first half minute on. One run of `random` on 98e3294 offered 3,000 deals a second for 60 s, with BLS. It passed both too, but the
validators got under five cores, and 57,411 of its 181,304 deals were refused, nearly all in the name of a ledger that had been cut off.

As a control, a driver that took "saved" for "applied" gave 51 violations in one brief run. The brief run passes on two cores, and on one.

### What it found

**The forging liar crashed** on a share that travels alone, as it had in format 2: 11 times in two runs on 1bf1186. Its case for that
message had been deleted with the shortcut between distant ledgers, and the message came back without it. Only slow links send one, and no
workload of liars has those. `promises` now slows the links under its liars, and `TestAShareThatTravelsAloneIsForged` fails without the fix.

No answer was wrong. These other runs failed, and why:

| run | what failed | the cause |
| --- | --- | --- |
| seed 1, brief | 18 listings were called stale | The judge's mistake: the keys were in the first state already |
| seed 1000, both with liars | History lacked three outcomes | They were reruns of dry runs, which the manual says that it leaves out. The judge now allows that. The SDK's own resend causes them, so a client can be shown a rerun's refusal although the first run succeeded |
| seed 1000, liars on Simplex | One call had no outcome 20 s after the last fault | The load average was 600. Later seeds passed |
| seed 1000, crashes on CometBFT | `devnet rotate` failed 3 s after its whole ledger had restarted | The driver now waits until the ledger answers |
| seed 1100, liars on CometBFT | It was not judged, since validators were still two blocks apart at the end | The load average was 730. The seed passed on a quieter machine. That run's record could not be saved, because a time in it was past the year 9999 |
| seed 1002, stand-in | Its judging was cut off after minutes | The judge was made faster, and the seed passed |

The guard that stops a stuck run went from two minutes to four, in the commit that added trials to the run. A model that did not write the check read
that change, and the one for dry runs, which matches the manual. Nobody else has read the other allowances.

### The scripts that reported this round's faults

Of the 22, 21 exit with 0. Three need a remark, and each was also run in a changed form that reaches its fault, and passed.

| script | as given | changed |
| --- | --- | --- |
| `settle-clash-silent.sh` | It exits with 2, since `propose settle` now refuses the abort that it needs | With the root cut off from both participants, the abort is allowed. `status`, `health` and the log then report the split |
| `full-disk-restart-hangs.sh` | Its events now compress, so the disk never fills | With events that do not, the validator stops with the reason, and runs again once `archive_mib` is set |
| `queued-calls-fill-the-disk.sh` | The same | 20 of 80 calls commit, and no validator stops |

`first-credits-go-one-by-one.sh` judges by time, and failed once at a load average of 470.

### Not checked in format 3

- Separate machines, and the whole of `promises` at 3,000 calls a second.
- Slow disks, a wholly faulty ledger, and the upgrade, beyond what the scripts do. Settlements were checked only by the scripts.
- A replay that differs, which a validator must notice. Restarts show only that sound replays agree.
- Statements between two times, or of pruned history; the inbox's rehearsals and quota; CSV files; the gateway's routes other than calls.
- The receipts of statements, listings and withdrawals, which only the SDK verified. Their contents were judged against the certified commits.
- The TypeScript SDK, and what is listed under [Promised, and not checked here](#promised-and-not-checked-here).
