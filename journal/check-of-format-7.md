# The independent check of format 7

A model that wrote none of the product recorded what clients sent and got back from real validator processes under faults, and checked each record
against the promises. It found no breach of safety, and two of progress, both since fixed. The checker is not `tools/promises`, and is not in this repository. It is that of b4049aa6,
with this release's steps for cuts and a new load for the new features. It uses the Go SDK, the commands and the plain API, and has its own verifier of certificates.

## Promises

| promise in [guarantees.md](../docs/guarantees.md) | what the record must show |
| --- | --- |
| 1, one decision | Each segment of a commit has one event, of one attempt, and no other has any. Every seat's last state is what the commits give. After a cut, a deal is on all its ledgers, on none, or named as split with those that lack it |
| 2, no provisional write | Reads see only committed versions, and are fresh. Dependencies and real time form no cycle |
| 3, liars | Every answer is in its root's history. No two certified headers have one height |
| 4, deadlines | No commit is past its deadline. Within 60 s of the faults' end every root commits across four ledgers, and no hold is overdue |
| 5, no call is dropped | Each submission is answered, and an id commits once. A batch that is killed and run again pays each line once, and exits with 0 only if all are applied |
| 6, crashes | Nothing confirmed is lost, even by a cut with a majority of survivors. A receipt is `beyond_cut` just if its block was lost. With a backup, machines that are put back all stop, and confirm nothing |
| delegates | Nothing outside the scope runs or is read. No call commits at a root after its revocation or its cut, nor if it was sent after a participant's revocation |
| timers | Each ends once, by its firing, its `on_reject` or its removal, unless its firing is named as split. None fires early, with a member as signer, or between a cut and its release |
| numbered logs | Numbers have no gaps but the one at a cut, and none names two entries, counting those told in lost blocks |
| changes and the mirror | Readers that resume from cursors get just their share, in order. The mirror ends equal to history and state, and no query sees half of a deal that is not in `splits` |
| ports | An HTTP service has confirmed one hold for each committed deal, and ended the rest, while two connectors were killed and answers were lost or late |
| [upgrading](../docs/upgrading.md) | The same holds beside validators of b4049aa6 |

## Runs

Each had four ledgers of 4 to 7 seats, at 25 to 80 deals a second for 10 to 80 s, on six busy cores. Most had both engines, and four had BLS. The builds went from 4bc47a0a to e0ff5767.

| check | runs | calls | commits | fault steps | cuts | among the faults and the load |
| --- | --- | --- | --- | --- | --- | --- |
| nothing may be lost | 18 | 140,371 | 66,407 | 854 | 2 | 140 kills, 72 pauses, 66 partitions, 45 wiped, rewound or damaged folders, 41 liars, 45 changes of seats, 18 expulsions, 3 ledgers put back; 62,134 reads |
| cuts may lose blocks | 9 | 19,190 | 18,628 | 282 | 28 | 368 confirmations undone, and 549 deals split and named |
| the new features | 15 | 48,439 | 45,318 | 781 | 26 | 17,252 timers, 115,527 numbered entries, 6,482 calls under revoked keys, 295 killed batches, 2,858 outside confirms, 1,672 queries of the mirror |

Fault steps include those that mend. A kill or a pause may be of a whole ledger, and the last row's commits include firings. The table leaves out the runs that traced the first finding,
six repeats on the oldest build, and four that ended in the alarms below or in a crash of the checker. Four runs in its last row had such alarms too.

After each run the checker falsifies copies of the record, in 14 to 91 ways. It caught every one, except three in two runs that had failed on the same rules already.
A contract whose reads take no lock gave 72 violations. With `splits` left out, the query for halves of deals found 259 in a run with cuts.

## Findings

**Streams between this release and b4049aa6 stopped for good after a partition.** Under load, 2.5 s was enough, and holds were still there 218 s later. It happened in five runs of five, with
or without the switch, and not when all validators ran one release. Each `Position` had the new field `replayed`, and b4049aa6 drops a peer's message that has an unknown field. So lost batches were never
sent again. A build without that one line recovered in 1 to 3 s. e0ff5767 [fixes it](bugs/old-peer-stalls-after-partition.md), and passes the same steps.

**A seat that keeps its folder through a cut could stop, and say falsely that its state differed.** It had executed a block or two beyond the cut. A `Share` named no epoch, so it took its peers' shares
from after the cut for shares of its own lost block. In all three cases, the digest that it quoted was the header of that height in the new epoch. A restart healed the one on which that was tried.
To repeat it, cut a ledger from a seat that was killed up to 250 ms before the others, and start one of those as it is. That stopped it in 2 of 11 such cuts on Simplex, and in none of 4 on CometBFT.
b54fe3c4 [fixes it](bugs/shares-from-after-a-cut-look-like-divergence.md). None of 12 stopped it on e0ff5767, which at that rate is only weak evidence.

These alarms were not the product's fault, and all but the last changed the checker. Not every record was judged again afterwards.

| alarm | cause |
| --- | --- |
| cursors and raw refusals after a cut | A bare height above a cut needs `@N`, and `other_cut` is a cause in the plain API |
| a revoked delegate's commit after a cut | The root's note of a split is a committed outcome |
| a timer that was set anew never fired | Its earlier firing was named as split, so it does not run again |
| two trees in doubt for good | Cuts of both root and holder leave those to [a guess](../docs/design/protocol.md#lost-commits). `health` said so, and the guess ended them |
| an empty mirror | The checker's own PostgreSQL answered nobody, for a reason that was not found |
| five timers left after clocks had leapt by 240 s | At least three were not yet due. None was left once that time had come and the ledger had been restarted |

## Not checked

- Promise 7, beyond expulsions and settlements: no ledger lied as a whole.
- Ports with cuts, PostgreSQL or a chain behind a port, paired keys, renewals, and timers that repeat.
- Rival cuts, cuts with newcomers or a missing peer, the bar of `accept --outcomes`, and sealed batches. Isolation is not checked in runs that lose blocks.
- Power cuts, full disks, S3, the gateway, TypeScript, new ledgers, and formats before 6.
- Speed, the brief's rates, and runs of more than a few minutes.
