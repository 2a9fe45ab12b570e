# The consortium simulator

`internal/testing/sim` runs two to five real ledgers from one seed. `make soak` runs 100,000 seeds, and `make test` the first 500.

## How it judges a run

The first plan was a second interpreter for the random call trees, as a reference. Parallel branches sink that: whether a
debit in one fits can depend on a credit in another, and either order is right. So the one test contract reports every
answer that it gets, and the checks work from those.

- **Serializability** needs one serial order that explains every answer and the final state. Searching for one is
  expensive, and two-phase locking supplies it: the order of the decisions in real time, which also shows strictness. With
  wild clocks it is the order of logical time. A wrong choice of order could raise a false alarm, but hide nothing.
- **Atomicity** is checked in every block that applies something. Each segment that writes emits an event, and the store
  must equal the first state plus the trees whose events have appeared.
- **Timing** (deadlines, release, suspicion, leases, caps) is audited every 500 ms of simulated time. A link loses at most
  three deliveries in a row, so that its delay has a bound.

Signatures are stand-ins that fail for a wrong key, digest or quorum, and cost almost nothing. Each ledger is one copy that
restarts from random checkpoints and must give the same headers again. In about one seed in nine, seven real Simplex
replicas order the first ledger's blocks, through power cuts, lost disks and the ledger's own handovers. Crashes at every
write and twins are in the engine's own simulator.

## What it catches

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

## The long run

At c910744, seeds 100,001 to 200,000 passed in 669 s on four cores of a busy machine. The first 100,000 had passed at
e3a882a, in 862 s, with these totals:

| | |
| --- | --- |
| blocks; of them ordered by Simplex | 33,626,443; 1,210,972 |
| trees committed; rejected; refused | 1,298,403; 587,399; 4,759,545 |
| ledger restarts; handovers; forged deliveries | 89,737; 269,699; 274,677 |
| validators' power cuts; lost disks | 72,960; 11,710 |

It does not run the node, the relay, the store, real signatures or CometBFT. Those meet faults only on real processes and
in their own tests. [Its false alarms](bugs/simulator.md) are listed separately.
