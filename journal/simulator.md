# The consortium simulator

`internal/testing/sim` runs two to five real ledgers from one seed, and in half of the seeds a wholly faulty one beside
them. `make soak` runs 100,000 seeds, and `make test` the first 500. The same checks also run over
[whole validators](#whole-validators): 10,000 seeds and 200 with BLS in `make soak`, and 60 and 4 in `make test`.

## How it judges a run

The first plan was a second interpreter for the random call trees, as a reference. Parallel branches sink that: whether a
debit in one fits can depend on a credit in another, and either order is right. So the one test contract reports every
answer that it gets, and the checks work from those.

- **Serializability** needs one serial order that explains every answer and the final state. Searching for one is
  expensive, and two-phase locking supplies it: the order of the decisions in real time, which also shows strictness. With
  wrong clocks it is the order of the roots' horizons first. A wrong choice of order could raise a false alarm, but hide nothing.
- **Atomicity** is checked in every block that applies something. Each segment that writes emits an event, and the store
  must equal the first state plus the trees whose events have appeared.
- **Timing** (deadlines, release, suspicion, leases, caps) is audited every 500 ms of simulated time. A link loses at most
  three deliveries in a row, so that its delay has a bound.

Signatures are stand-ins that fail for a wrong key, digest or quorum, and cost almost nothing. Each ledger is one copy that
restarts from random checkpoints and must give the same headers again.

## Whole validators

The stand-ins hid all the code between the engine and the ledger, where most rules about liars and time are. Package `fleet`
runs seven validators for each of two or three ledgers, each with the real engine, block log, block path and ledger. It
replaced a committee of bare replicas that ordered one ledger's blocks in one seed of nine. The stand-ins stay for the
rest, because a seed with them is about ten times cheaper, and they allow wild clocks and a wholly faulty ledger.

The checks assume one copy of each ledger. Teaching them about seven copies that replay and fall behind would have changed
all of them. So an eighth copy executes each block as the first validator does, and only it reports. Every validator must
then compute that copy's header before it signs, which also shows that none signs two headers for one height.

| a seed chooses | from |
| --- | --- |
| distance | 50 µs to 40 ms one way within a ledger, and up to 60 ms between ledgers |
| speed | every machine alike, with a sync of 0.2 to 30 ms and other work in proportion |
| faults | crashes, power cuts (also just before a sync), wiped and rewound disks, restores, pauses, starvation, partitions in one or both directions, reset, cut and delayed links, rotations |
| up to two liars a ledger | 30 lies and [five blind ones](simulated-driver.md), told to everyone or to some. A liar runs the honest code, and its messages and proposals are rewritten. A twin is two machines with one key |

Liars never stop, and a client sends a request again only if its validator has stopped. So the validators alone must get
every request, batch, handover and certificate through. In a calm world each such step has 0.2 s plus a few gaps and round
trips. With liars it has thirty times that, and after a fault at least 20 s. `fleet/rules.go` lists the rules. A checksum of
every message and its time shows that a seed replays exactly, and `-story` prints a seed's blocks and changes of leader.

### What it found in the new block path

The block path's scripted tests passed throughout. They have one liar's trick at a time, and a stand-in for the engine.

| fault | seen in | mended by |
| --- | --- | --- |
| Two liars keep the certificates from before a handover, and seal it. The leaver retires, four honest signers are left, and **the ledger stops for good** | 1 seed of 1,500 | sharing a handover only after every earlier certificate, and taking its own certificate from the log |
| A leader announces certificates that do not exist yet. Its followers think that they lag, so it censors for ever, and honest successors resign | about 1 of 100 | counting only checked certificates |
| One liar has the engine order empty blocks, each of which puts the leader's timer off. The time stands, and every honest leader is deposed | 1 of 10,000 by accident, then planted | a leader that is not content with the time wants a block |
| One follower signs a reading for a future height, and the honest leader's blocks are skipped | found by reading, then planted | bounding the height |
| With no liar, a slow reading overtakes a later one, and a block is skipped | about 1 of 200 | counting the readings in proposals |
| A ledger that catches up without a block, and has no client, never makes one | 1 of 3,000 | looking again until the engine has caught up |
| Equally slow machines depose their first leader before they know their pace | about 1 of 100 | starting from the widest gap |

Three alarms were taken to be false. One was: a validator that had a block's certificate was said to lack it for the moment in
which it fetched a snapshot. The other two were excused, and [turned out to be faults](simulated-driver.md#two-excuses). One honest
validator's stale wish let two liars replace one more leader, and a newcomer that led at once had no links to other ledgers.

### Bugs planted in the block path

`make mutants` runs those in `whole_mutants_test.go`. Of the first 43, whole validators catch 35. For the other eight another rule
makes up, or the case is too rare, so a scripted test must fail. A slow leader that does not resign, for one, is replaced
anyway because its certificates are late.

Eight of the 35 survived the first 400 seeds. One check could never fire: it asked whether the newest overdue block was
four seconds more overdue, and heartbeats always supply a newer one. Nothing checked the readings or the handovers that an
honest leader proposes. No world was idle, and none was both quick and busy enough to show a wasteful leader.

### The long run

At e8ab9d0, 10,000 seeds took 336 s on eight cores of a busy machine. They had 1,183,713 blocks, 145 million messages,
18,633 handovers and 20,417 power cuts. One seed showed the liar that asks for empty blocks, and three the last false alarm.
At 359a398 with that fault mended and that lie added, the first 10,000 seeds passed in 303 s on seven cores, and 200 with
BLS in 24 s.

### The long run of format 5

About 40,000 seeds with whole validators found no wrong answer. They found [a stall](bugs/liars-keep-a-starter-abstaining.md), [a false accusation](bugs/share-overtakes-a-change-of-size.md),
[a leader without links](bugs/newcomer-leads-after-two-changes-of-size.md), and honest leaders that were deposed [in bursts](bugs/burst-fills-a-distant-leaders-uplink.md) or
[for small requests](bugs/small-requests-behind-large-ones.md). A profile was flat: the most that one change could save was 15% of the stand-ins' time, in making views.

These failures were the simulators' own.

| it wrongly | now |
| --- | --- |
| counted a removal of the first seat that two validators had followed only as an heir | f + 1 honest seats must have seen the removal |
| judged a newcomer that heard late of a term's end | those that had seats at that end are judged |
| missed the lead's return to a first seat that changed hands just then | one honest seat must have seen the return, as with a liar there |
| expected a leader to last while its quorum needed a liar, or a founder that had started late and still abstained | that change is excused. This check is narrower than it was. A starter that resumed sooner would be less safe |
| timed a probe that a revoked clerk had signed | members sign the probes |
| gave a node of the engine's simulator no snapshot, when too few of its old set were left to say that its blocks were gone | it takes one, as the driver would |

Three seeds of those 40,000 were left failing. They shift with every change, so no test pins them.

- Two ledgers on the slowest machines each changed size twice in their first 1.5 s, and a batch took over 1.4 s. Starters' empty blocks took part of that, and unwritten checkpoints probably the rest.
- A leader censored 2.4 MB of calls on the slowest machines, where it lasts 6 s. Its followers showed each other those calls meanwhile, and passed the bound on traffic by 0.4%.
- A ledger of about 30 seats replaced them all, at 5 s each, and had not finished its proposals within the three minutes that a run is given.

A later run of fresh seeds left one more. After five rotations, the lead went back to a lying first seat 2.2 s after its removal, where the check expected a longer wait.
It is not known whether the validators or the check had miscounted that seat's removals.

### What it leaves out

The real driver runs as [coroutines](simulated-driver.md), which change only where it waits, so a data race cannot show here. The
mesh's sockets, the store, the archive and snapshots are models, and work takes a time that does not depend on a block's size.
A power cut loses all
that was not synced; torn writes and false votes are in the engine's own simulator. CometBFT is not run.

One more case was found by reasoning. Certificates reach the disk only with a checkpoint. If every honest validator lost
power after a leaver had retired, but before the checkpoint that seals its handover, the old epoch's last blocks would need
shares again, and two liars could withhold theirs. So a leaver now waits until three seats have written that checkpoint.

## The faulty ledger

Promise 7 had no checker, because every simulated ledger ran honest code and only carriers lied. A forged delivery always
lacked a signature or a hash, so no test reached the code behind the certificate with a false message. Against the core
of format 1, the faulty ledger's first seed had a healthy ledger commit half of a method, and its sixth put a ledger's
logical time 73 million years ahead.

Messages made from nothing would mostly fail the first check. So a real ledger runs inside the faulty one, and each batch
that it seals is rewritten and signed again. There are three kinds of lie.

- **Mutations** use protobuf reflection, so a new field is covered without a change here, and `TestSeeds` fails if some
  field of a batch was never mutated. A value is an extreme, a near miss, 600 KiB of padding, or one that the ledger has
  seen in this or another field. Lists lose, repeat and gain messages. Headers, handovers and deliveries are changed too.
- **Tricks** take several consistent messages: answering and voting before its own calls have ended, rewriting forwarded
  fields, calling under another version of the tree, claiming another branch's place, and stamping the future.
- **As a root**, it commits aborted trees, dry runs and running trees, on any ledger and with any count of votes.

Each healthy ledger expels it at a time of its own, and settles its trees at random. Then every ledger must fall idle, and
commit a fresh call.

A contract sees only what a call claims, so the checks could not tell which call a segment came from. Each call of the
faulty ledger therefore gets a copy of its script under a new name. With that, `trust.go` demands that only whole methods
are applied, each after a commit and never in a dry run, and that a call between two healthy ledgers under a healthy root
is committed on both or on neither. It also demands that forwarded fields arrive unchanged, that callers and signers are
true, that no padding is passed on or kept, and that an expulsion frees no hold.

Two things are deliberately not demanded. Shared reads beneath the faulty ledger's own trees, or beneath a tree that it
has altered, need not be serializable, since it chooses their lease. A tree that passes through it may fail in any way.

## Bugs planted in the ledger's source

`mutants_test.go` compiles each of these in through `go test -overlay`. `make test` has those that the default seeds
catch, and `make mutants` has them all. Planting them at the ledger's edges would have meant writing the protocol's
hashes a second time.

| the ledger is changed so that | check | within |
| --- | --- | --- |
| escrow counts net changes, and not lowest running sums | `Escrow` | the default seeds |
| a result's token chain is not checked | `Trust` | the default seeds |
| a root commits without every vote | `Atomic` | the default seeds |
| work that no vote counted is applied | `Trust` | the default seeds |
| a dry run can be committed | `Trust` | the default seeds |
| a signer is only a name | `Trust` | the default seeds |
| any stamp is believed | `Lease` | the default seeds |
| time is never set back | `Unforgeable` | the default seeds |
| a call may differ from its tree | `Trust` | 1,000 seeds |
| a call may claim any place in its tree | `Trust` | 2,000 seeds |
| a lapse does not move the horizon | `Serializable` | 5,000 seeds |

Three of them survived at first. The serial replay showed the escrow bug in one seed of 500, even with more refunds,
because the trees must commit in just the wrong order. The invariant is now checked after every debit. The lapse needed a
root whose clocks stand still. The false place needed a trick that aims at the key that a waiting method has used.

One survives 500 seeds and is not in the test: a root that ignores its horizon when it commits. A batch waits until its
stamp is within a second of the root's time, and a lease ends two seconds after the deadline, so such a root is already
overdue. The rule can matter only after the root's time has been set back.

## The long run with the faulty ledger

At f117657, the first 100,000 seeds took 272 s on 30 cores of a busy machine, and 99,996 passed. The other four were one
false alarm of `Seniority`, which dated a queued call by its first run and not by its admission. That check applies only in
worlds without faults. It was corrected, and all those worlds among the 100,000 were run again and passed.

| | |
| --- | --- |
| blocks; of them with work left waiting | 39,297,821; 2,730,705 |
| trees committed; of them through the faulty ledger | 1,319,267; 79,868 |
| tricks; commits of the faulty ledger's own trees; settlements | 317,905; 80,064; 13,435 |
| ledger restarts; clocks that jumped and were put right | 76,570; 13,096 |

## What it caught in format 1

The first 300 seeds passed at the first try, which proved little. The tests plant a bug for each promise at the ledger's
edges: in its store, its verifier, its timer and its host. Then the ledger's own source was broken, one rule at a time.

Of the first 30 such changes, seven survived 600 seeds. Six showed gaps. Trees rarely debited and credited one tight
balance, and nothing checked racing branches, a retry's age, a rejection after the deadline, or either guard against a
suspected root. A later change showed that clock readings were always fresh, so ledgers could not ratchet each other's time.

With those gaps closed, at ea70c9e:

| the ledger is changed so that | first failing seed | check |
| --- | --- | --- |
| a holder sends no notice | 2 | `Deadline` |
| a notice for a forgotten tree gets no abort | 2 | `Deadline` |
| a root commits after the deadline; rejects after it | 2; 5 | `Deadline` |
| a result does not wait for calls that nobody awaited | 2 | `Atomic` |
| a scan's prefix lock does not stop writers | 16 | `Serializable` |
| pending credits can be spent | 43 | `Serializable` |
| other trees count by their net change | 87 | `Serializable` |
| a credit ignores pending ones when it could overflow | 59 | `Rejection` |
| unordered branches may share a record | 3 | `Branches` |
| nobody is wounded | 78 | `Answered` |
| a retry loses its age | 79 | `Seniority` |
| a pruned id is taken for a new one; an expired call runs | 1; 2 | `OneOutcome` |
| a batch's chain hash is not checked | 10 | `Unforgeable` |
| time is the second-highest reading | 2 | `Unforgeable` |
| waits are restored without their age; holds without who touched them | 191; 198 | `Durable` |
| leases never end | 13 | `Lease` |
| a root commits after the lease | 110 | `Lease` |
| logical time keeps no lead after a leap; keeps the whole of it | 108; 2 | `Lease` |
| stamps are not merged | 3 | `Answered` |
| no peer is ever suspected | 16 | `Suspicion` |
| a peer is suspected after 500 ms | 8 | `Answered` |
| no probes are sent | 862 | `Suspicion` |
| calls are taken for a suspected root; waiters queue behind one | 3; 9 | `Suspicion` |
| there are no caps | 18 | `Cap` |
| a peer's handovers are not followed | 3 | `Answered` |
| a new epoch executes before its handover is certified | 14 | `Liveness` |
| a late notice for a committed tree is answered with abort | none of 1,500 | |

The last is harmless: the commit is already ahead of that abort in the same stream. Missing probes are the weakest catch,
and lie outside the seeds of `make test`, because almost any other traffic to a peer does a probe's work.

## The long run of format 1

At c910744, seeds 100,001 to 200,000 passed in 669 s on four cores of a busy machine. The first 100,000 had passed at
e3a882a, in 862 s, with these totals:

| | |
| --- | --- |
| blocks; of them ordered by Simplex | 33,626,443; 1,210,972 |
| trees committed; rejected; refused | 1,298,403; 587,399; 4,759,545 |
| ledger restarts; handovers; forged deliveries | 89,737; 269,699; 274,677 |
| validators' power cuts; lost disks | 72,960; 11,710 |

[Its false alarms](bugs/simulator.md) are listed separately.

## The soak of 356aa418

It ran for 66 minutes on the cores that other work left idle, and was stopped unfinished.

| search | how far it came | what it found |
| --- | --- | --- |
| costly inputs | all six passed | |
| any five validators | 1,000 seeds | seven in which [the lead returned to a slow disk](bugs/slow-first-seat-gets-lead-back.md) |
| batches | it failed within 2,000 seeds | a goroutine that outlived its run |
| cuts | unfinished | [seed 591](bugs/split-omits-a-ledger-after-expiry.md). A later run failed on 300309, where a ledger guessed an abort while it had expelled the participant that had applied the deal. A guess asks no expelled ledger, and the root named the split, so the judge now allows that one case |
| disasters | about 260 seeds | [953](bugs/keep-skips-cut-beside-cut-history.md); 865; and [745](bugs/recover-refuses-its-cut-after-two-restores.md). Seventeen timed out while the search had almost no CPU. Those and 865 pass on the later code |
| whole validators | the part with delegates passed | |
| ledgers, and ordering | no part ended | no failure so far |

Side by side with a thread for each core, the searches took 50 GB. Each now gets an eighth of the cores.

## The soak of aaef3301

It ran for 90 minutes on the cores that other work left idle, and was stopped unfinished. Every search began at seed 1, with its usual budget.

| search | how far it came | what it found |
| --- | --- | --- |
| any five validators | all 1,000 seeds passed | |
| batches | all passed | |
| ordering | `TestSimulation` passed; its other parts did not end | |
| cuts | the 10,000 seeds without hazards passed; those with hazards did not end | |
| ledgers | the parts with delegates and across a switch passed; the third of six did not end | [seed 4953](bugs/simulator-forgets-a-refused-calls-age.md), a fault of the check |
| whole validators | the parts with delegates and across a switch ended; the third of ten did not | [646, 764 and 1707](bugs/simulator-misjudges-passing-a-newcomer.md), a fault of the check; 1631 and 2400, in which a leader resigned over its own large proposal, which 588df61f mends |
| disasters, and costly inputs | not begun, since they need real time | |

The four unfinished searches had used about 15 hours of CPU, and were at most half done. So the whole needs a machine of 32 cores to itself for over an hour.
