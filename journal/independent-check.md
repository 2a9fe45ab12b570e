# An independent check

`promises/` checks calltree from the outside. Its author read the starting design, the scenario, the manual, the `.proto`
files and the public packages' documentation, and none of the system's code. It imports only public packages, and reaches
validators only through the SDK and the command line.

```sh
make build && go run ./promises --seed 2   # --only N runs one scenario
go test ./promises/...                     # plants violations in a record, and expects each to be caught
```

A seed repeats the calls and the faults, but not the scheduling. A run that fails keeps its record and the validators' folders.

## What it does

Each of four scenarios starts a devnet of 42 processes, and loads four of its ledgers with 200 calls a second, open-loop.
Each engine meets each certificate scheme, once with crashes and once with liars; odd seeds swap the pairs.

| | |
| --- | --- |
| its own contract | `probe.star` runs whatever steps it is given. Trees are up to four deep, with nested, parallel, unawaited, forwarded and re-entrant calls. They get, peek, scan and bump registers, move money between scarce and ample balances, and insert a mark and emit an event in every segment. One in twenty meets at four hot keys a ledger, and one in twelve is made to fail somewhere |
| Harbourline | remittances and sales, some of one cargo to two buyers, so that Go contracts run too |
| clients | resend from a second client, during and after the first try; reuse ids; set deadlines of 1 to 300 ms; rehearse; vanish in mid-call; read keys while they are held and just after they are applied |
| crashes | every leader killed, then paused; one ledger killed, and one paused, whole; all four killed at once; two disks wiped and two rewound, the leader's among them; `isolate`, `cut` and `split`, and one `isolate` that outlasts every deadline and lease; two rotations, one of a leader during a cut; two clocks an hour ahead, two an hour behind, and three ahead in turn |
| liars | two on each of the four ledgers, of each of the four kinds in turn, placed so as to take the lead, with a partition or a rotation in each round |

A register holds the number and the label of its last write, and every write returns the version that it replaced. The
results therefore give the exact order of writes, and serializability is a search for a cycle. The contract is in Starlark
so that the released binary and the liar can both run it.

## The promises

"Design" is the starting design's six promises, which [guarantees.md](../docs/guarantees.md) repeats.

| check | promise | made in |
| --- | --- | --- |
| `atomic` | Every ledger applies a decision, once and never a mix: the last state is exactly the first plus the commits | design 1 |
| | A failure anywhere aborts the tree, even in a call that nobody waits for. A refusal, a rejection and a dry run change nothing | contracts, errors, sdk |
| | A saved commit is applied. An event appears once, on its contract's ledger, and only for a commit | sdk |
| `certified` | Every outcome and event has a receipt with five signatures of its epoch, in the documented format, from the genesis through every handover. It names the call's id, signers and intent | design 1 and 3, api |
| | A validator's own word is never an outcome. Nothing is certified that nobody sent | design 3 |
| | A retired set certifies nothing more, and a leaver erases its keys | protocol, operating |
| `isolated` | No read, peek, dry run or tree sees a write that is provisional or aborted | design 2 |
| `fresh` | A read or peek shows every call that was applied before it was sent, and a dry run every call that was saved | scenario, sdk, protocol |
| `serializable` | Commits fit one serial order that follows real time, scans and exact balances included. A tree sees its own writes when it returns to a ledger | scenario, contracts |
| `solvent` | No balance is overdrawn at any moment | contracts |
| `grounded` | Results are right. A rejection has a cause that held during the call; inner methods refuse clients; a used id refuses another call | design 3, scenario, errors |
| `timely` | No commit is past its deadline. A ledger's time never goes back, and two bad clocks or liars neither push it (20 ms) nor hold it (2 s) | design 3 and 4 |
| `released` | Holds are released soon after the root is reachable, with or without the client: here, 2 s after a long partition heals under load, and 2 s past the longest deadline at the end | design 4 |
| `answered` | No call is dropped, a refusal has a retryable code, and calls commit once the faults end | design 5 |
| `once` | An attempt has one outcome, at most one attempt of an id commits, a resend repeats the outcome, and ids belong to their submitter | design 5, protocol |
| `durable` | No two blocks at one height. What was saved stays in `History` and `Status`. All seven validators end with one state, and none crashes | design 6 |
| `private` | A member sees only the calls that it signed, all of them, and only the keys that the contract allows | contracts, sdk |

Certificates are checked with the standard library's Ed25519 and CIRCL's pairing, which the validators do not use.

### Promised, and not checked here

- Separate machines and power loss: no machines were to be had. A killed process keeps its unsynced writes.
- The certificates of reads. The SDK does not hand them out, so reads are judged by their values.
- That a returning validator does not *vote* before it has caught up. Only the consequences would show.
- Freedom from starvation, fair shares, and how soon a partition is suspected.
- Whole ledgers whose clocks disagree, ids past their retention, and pruned history.
- Snapshots on purpose: a run is short, so a wiped validator may well catch up from blocks alone.
- Governance other than rotation and deployment; backups; damaged disks; drafts; P-256 keys; limits; other SDKs; speed.

## The record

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

## Review of a replaced test

`TestTreesInFlightFinishOnTheirOwnVersion` had 25 payers that each waited for their last payment, and now sends one every
20 ms regardless. It is as strict. Its assertions, its delay and its audit are unchanged, and any failed payment still fails
it. Across a 200 ms link the old payers could send at most about 30 a second, and could fall into step and leave no tree in
flight at the switch; the new load cannot. `await` is stricter: it needs a payment sent after it began, and has a time limit.

## After the last change

Compactions were staggered after those runs. `go run ./promises --seed 16240` then ran all four scenarios again, with no
violation.
