# One budget for each peer

## The problem

Reviews of 93253d6 found three ways in which one liar could stall a ledger with cheap messages. A fetch of 40 bytes read a block of
4 MiB and was charged nothing, because only blocks that were sent counted. A follower's unsigned delivery of 49 kB had 16,384 batches, which the
leader hashed in the same task as its clock readings, until those were too old to use. Two liars of another ledger pinned 914 MiB in
shortcuts.

Each handler had its own guard: a rest after a fetch, a least time between answers, two kinds of shunning, three queues with their own limits,
and a rate and a mutex in the mesh. Each covered the cost that its author had thought of. The tests checked each guard against that same cost.

## Options

| option | why not, or why |
| --- | --- |
| Time each handler, and charge that | The simulator could not run it, and on a starved machine honest peers would be charged most. |
| Price each message at the door for the most that it can cause | A fetch may read 10 MiB, so an honest validator could ask six times a second. |
| Drop what is over the budget | The flood is still read and decrypted at the speed of the link, and a validator that catches up loses its votes. |
| Block the link while a peer's memory is full | CometBFT holds early messages until later ones on the same link have come, so this can deadlock. |
| **Count work, price it from one list, and make the link wait** | Chosen. It loses nothing, and to an honest peer it looks like a link of 1 Gbit/s. Memory alone is refused and not awaited. |

The engines handle messages on their own threads, so many can pass the door before the first is charged. Hence the one other rule: a message
whose sender is in debt is dropped. The door's own charge never counts as such a debt, or a large message would be dropped for its own price.

## What is not charged

One follower may honestly forward 30,000 calls a second, and their signatures take most of a core. So work that takes the ledger forward is
free, and a request pays for its signatures only if the pool does not take it. A liar can still forward old calls, as fast as blocks take them.

## Wrong guesses

- A forged delivery seemed to deserve a fine. But a faulty ledger can give the leader one chain and the followers another, and the honest followers
  then pass on "forgeries". At 93253d6 that made the leader ignore their clock readings for 10 s. Only a validator of the source itself is fined now.
- A follower passed on all that it held whenever anything was added, up to 4 MiB for each batch of one byte. With budgets, a faulty ledger could have
  used that to spend the followers' accounts at the leader. Each batch is now passed on once, ten times a second at most.
- After one false certificate, every delivery of that stream was checked by itself. With the limit of 32 deliveries gone, that was 1,500 pairings
  before the first charge. Now the carrier is left out and the rest are checked again, which is one more pairing for each forger.
- Charging each delivery a pairing when it arrives was simpler, but would hold an honest carrier to 140 blocks a second.
- Budgets alone did not free the leader. Ten liars of five ledgers together have more than a core, so a check could still outlast the readings.
  Readings that have grown old during a check are now replaced in a check of their own.

The prices are estimates, and the margin for honest peers is arithmetic in a test. It has not been measured at 30,000 deals a second.

## The shortcut

Shares went straight to other ledgers' leaders when validators were far apart. In the block path's tests, with delays of 40 ms, that made a crossing four
delays where it is otherwise five. It needed its own guards for memory and for restores, and was deleted in ac65673. The commit before that bounds
its memory, for anyone who times it and wants it back. It was [timed](idle-cores-and-distance.md#distant-validators), and has come back.
