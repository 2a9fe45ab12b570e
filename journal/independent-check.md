# An independent check

`promises/` checks calltree from the outside. Its authors read the starting design, the scenario, the manual, the `.proto`
files and the public packages' documentation, and none of the system's code. It imports only public packages, and reaches
validators only through the SDK, the API and the command line.

```sh
make build && go build -o bin/ ./tools/promises
bin/promises --seed 2                  # six devnets; --only N runs one
sudo ENGINE=comet SCHEME=bls tools/machines.sh with /tmp/machines 7 2 2G promises/hosts.sh /tmp/results 2
go test ./tools/promises/...                 # plants violations in a record, and expects each to be caught
```

A seed repeats the calls and the faults, but not the scheduling. A run that fails keeps its record and the validators' logs.

## What it does

Every run loads four of six ledgers with 200 calls a second, open-loop, and about as many reads.

| | |
| --- | --- |
| its own contract | `probe.star` runs whatever steps it is given. Trees are up to four deep, with nested, parallel, unawaited, forwarded and re-entrant calls. They get, peek, scan and bump registers, move money between scarce and ample balances, and insert a mark and emit an event in every segment. One in twenty meets at four hot keys a ledger, one in twelve is made to fail somewhere, and one in fifty is at or just past a limit or a rule |
| Harbourline | remittances and sales, some of one cargo to two buyers, some as drafts, and some without the seller's signature |
| clients | resend from a second client, during and after the first try; reuse ids; set deadlines of 1 to 300 ms; rehearse; vanish in mid-call; read keys while they are held and just after they are applied; follow each history live, hanging up every 997 entries; ask every validator for its holds twice a second |
| afterwards | bad calls and permits, written from `api.md` with no SDK; all seven exports; the histories again; the validators' logs, keys, disks and metrics |

A register holds the number and the label of its last write, and every write returns the version that it replaced. The
results therefore give the exact order of writes, and serializability is a search for a cycle. The contract is in Starlark
so that the released binary and the liar can both run it.

**On a devnet**, each engine meets each of three troubles. Odd seeds swap the certificate schemes.

| | |
| --- | --- |
| crashes | every leader killed, then paused; one ledger killed, and one paused, whole; all four killed at once; two disks wiped and two rewound, the leader's among them; a bit flipped in every file of one validator's state and archive, and of another's log; `isolate`, `cut` and `split`, and one `isolate` that outlasts every deadline and lease; two rotations, one of a leader during a cut; two clocks an hour ahead, two an hour behind, and three ahead in turn |
| liars | two on each of the four ledgers, of each of the seven kinds in turn, placed so as to take the lead, with a partition or a rotation in each round |
| changes | a member with a P-256 key admitted, re-keyed, made an auditor, demoted and removed; decrees that are short, rival or replayed; three upgrades of the contract; tight limits; a retention of one second; then all seven seats of a busy ledger and of an idle one replaced |

**On stand-in machines**, `hosts.sh` founds a consortium with the commands of [operating.md](../docs/operating.md). Each of
seven has its own address, user, two cores and file system, and one validator of every ledger. They share a kernel, a clock
and a physical disk. The faults come in a drawn order: kills, pauses and restarts; power loss on one machine, on all, and on
all again during recovery, with unsynced writes really lost; partitions of two, of three and one way; three full disks; a
lost disk beside an old backup; the runbook for four lost disks; two machines of liars, twice; two of wrong clocks; and all
seven seats of a ledger replaced, each followed by a power loss. Block logs are kept short, so empty validators need snapshots.
A wrong clock there is an offset in what the validator reports, since one kernel has one time.

**On real machines** the same mode only loads, records and judges, while something else applies the faults. Found the
consortium with `tools/consortium.sh`, with 200 accounts and a cargo for every five calls, and deploy `promises/drive/probe.star`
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
| `serializable` | Commits fit one serial order that follows real time, scans and exact balances included. A tree sees its own writes when it returns to a ledger | scenario, contracts |
| `solvent` | No balance is overdrawn at any moment | contracts |
| `grounded` | Results are right. A rejection has a cause that held during the call; inner methods refuse clients; a used id refuses another call. A tree at a limit commits, and one past it is rejected with the documented code. A segment finishes on the version that it began with | design 3, scenario, errors, limits |
| `timely` | No commit is past its deadline. A ledger's time never goes back, and two bad clocks or liars neither push it (20 ms) nor hold it (2 s) | design 3 and 4 |
| `released` | Holds are released soon after the root is reachable, with or without the client: here, 2 s after a long partition heals under load, and 2 s past the longest deadline at the end. Whatever the faults, none outlasts its deadline by two round trips from its root | design 4 |
| `contained` | Calls that need a missing ledger are refused in its name within 6 s, and the others carry on | README, limits |
| `answered` | No call is dropped, a refusal has a retryable code, calls commit once the faults end, and five validators are enough | design 5, guarantees |
| `once` | An attempt has one outcome, at most one attempt of an id commits, a resend repeats the outcome, and ids belong to their submitter. A forgotten id is "too old to tell", even after the retention is raised | design 5, protocol |
| `durable` | No two blocks at one height. What was saved stays in `History` and `Status`. All seven validators end with one state, and none crashes | design 6 |
| | History followed live, by cursor, is the history read afterwards: in order, each entry once, even with no founder left | sdk, validator |
| | A damaged, full, lost or restored disk needs only what the manual says, and the runbook loses nothing | validator, operating |
| `private` | A member sees only the calls that it signed, all of them, and only the keys that the contract allows. Validators send no more than that | contracts, sdk |
| | Only auditors get exports, holds and everyone's history. A permit is good only for its signer, method, ledger and time | api |
| | A dry run shows no hidden key, a refusal names no rival, leaves are salted, metrics show no business, and a ledger stores no payment that it has no part in | sdk, protocol, validator |
| `governed` | A change needs five approvals and is enacted at most once. Admission, a new key, demotion and removal hold at once, and after a restart | operating |
| `guarded` | A call that is malformed, past a limit or not signed as the API says is turned away, and changes nothing | api, limits |

Certificates are checked with the standard library's Ed25519 and CIRCL's pairing, which the validators do not use.

### Promised, and not checked here

- Physical power cuts. The virtual machines' power loss kills their programs and drops what was not synced.
- That a returning validator does not *vote* before it has caught up. Only the consequences would show.
- Freedom from starvation, fair shares under overload, and how soon a bad leader goes.
- Whole ledgers whose clocks disagree, pruned history, five or more lost disks, and a ledger that is rolled back.
- Ledgers that join later; upgrades of the binary and of Go contracts; HSMs; most limits of the API; other SDKs; speed.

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

