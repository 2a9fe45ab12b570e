# The independent check of format 5

[`tools/promises`](independent-check.md) counted every certificate for seven seats, and no scenario met a change of size, a switch, an observer or a lost ledger.
A model that wrote none of the product added four troubles. Each runs on both engines.

```sh
make build && go build -o bin/ ./tools/promises
bin/promises --only 9 --earlier "$(tools/earlier.sh /tmp)"    # without --earlier, this release plays format 4 itself
```

| scenarios | trouble | |
| --- | --- | --- |
| 7, 8 | sizes | Ledgers of 4, 5, 7 and 10 seats, each with an observer. Leaders are killed and wiped, and as many lie as each size allows. Observers are killed, wiped, paused and detached, and lie. Then twelve changes of size take ledgers across the sizes at which they tolerate another fault, beside a dead seat, a liar, a partition or slow links |
| 9, 10 | switch | Every seat restarts from 397c831's binary in turn, and one goes back for a while. The ledgers then switch one by one: over slow links, while cut off, just before all seats are killed, and after a rotation. Disks are wiped and rewound across the switch |
| 11, 12 | losses | A ledger is stopped, every folder is deleted, and `recover` rebuilds it from what its observer has shipped. That happens with deals in doubt, after a change of size, to two ledgers at once, and twice to one. Three of seven folders, and four of ten, are deleted and must heal by themselves |
| 13, 14 | cuts | A ledger whose backup is two seconds behind is killed and loses its folders, and goes on by a cut. Its empty validators are started too early; one folder is left; two ledgers go at once; and while a ledger compares its records with a peer, both are killed, or the peer is lost too |

The first three get the whole judge, since they may lose nothing. It now counts each epoch by its own size. An observer must end with the validators' state, and must give
their history on its word alone. One of the two clients reads all its history and statements through observers.

## Judging a run that loses blocks

A cut undoes commits that clients have been told of, so "the last state is the first plus the commits" is false by design.

| option | |
| --- | --- |
| take the lost calls out of the record, and use the whole judge | A register's versions fork at a cut, and a call can be lost on one ledger and kept on another. Every check would have needed an exception |
| judge by the `split` events | It would believe the very list that is being checked |
| **let the last state say who has each call** | Every segment of the probe inserts a mark of its own. So these runs send only the probe's calls |

The judge then requires all of this. A ledger has all of a call's marks or none. Its balances, registers and events are exactly those of the calls that it has. Only a ledger that was cut
lacks a call that another has, and the root's history names each such call as split, and none that is whole. A commit in a block that was kept is on its root. The public verifier names each
lost receipt as beyond the cut, and a split call that is sent again does not run. A follower is either told that its cursor is lost, or ends with exactly the final history.
Serializability, statements and the gateway are not judged across a cut.

## Wrong guesses

- An observer was first required to be at its validators' height at some moment when all six ledgers were. On a busy machine an idle ledger's next block often came first. It must now reach
  a height that a validator had, within the 6 s after which it would not be ready.
- A root that has lost a commit answers a repeat with a certified *rejection*, `id_reused`, whose standing outcome is the split commit. The judge took that for a rejected call that had run.
  The SDK reports it as split.

## What it found

Every scenario but the first and the fourth was judged clean at least once, at 20 to 30 calls a second on four busy cores. The cuts split about 50 calls in each run, and all were named.

**A cut over deals that were made in format 4 named no split, and a lost call ran again on its peer** (83e0fe2f, by hand with two ledgers). Format 4 keeps no records to compare.
`status` said `no_record`, and `verify` said that such a call could be sent again. Only `health` warned. Since b1f58a88 both commands warn too, and a UUIDv7 of that period is too old. Any other id ran again until [a later fix](bugs/cut-past-the-records.md).

A ledger can lose the block in which it accepted another's cut. Both then stay closed until it is given that cut again, as `health` says, so the driver always gives every ledger's latest.

Not checked under load: ledgers of over ten seats, lost keys, a whole cut, lost handovers, S3, and an observer that takes a seat.
