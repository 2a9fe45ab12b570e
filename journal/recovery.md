# Certificates after a restart, snapshots and pruning

## Certifying blocks that are replayed

Shares of a header are sent once, when a block is executed. A validator that replays blocks gets none, yet its archive
needs a certificate for each, or events would have gaps. And when a whole ledger dies, the last certificates may exist
nowhere, though the blocks are safe in the log.

| option | why not |
| --- | --- |
| sync each certificate | one more sync in every block's path, to save something that can be made again |
| certify only the tip | a later header covers streams, but not an earlier block's outcomes |
| resend shares on every reconnection | does not help a validator that is a thousand blocks behind |

Execution is deterministic, so signing a replayed header is signing the same bytes again. A validator therefore signs all
that it executes, and one request, "from this height", is answered with certificates where the peer has them and with its
own shares where it has not. The same request covers lost messages.

A checkpoint waits for its certificate and for the archive's sync. That gave two things for free: the archive needs no
repair after a crash, since a restart begins a new segment at the checkpoint, and a validator that diverged restarts from
a good state once its binary is fixed.

## Snapshots

The state digest is a running hash of writes, so it cannot check a copy of the state.

| option | cost | |
| --- | --- | --- |
| a Merkle tree or a set hash over the state | hashing on every write, for ever | not built |
| hash every checkpoint | a full scan every 4 s | not built |
| one hash, on demand | a liar wastes a whole download before it is caught | not built |
| a list of part hashes, on demand | a scan on each validator when someone asks | chosen |

The ordering interface first had an "anchor": engine data that travels with a snapshot, with a proof that could differ
between validators. Both engines turned out to need none. Worse, the proof came from one voucher, unsigned, and Simplex
refused a non-empty one at every start, so one liar could have stopped a rebuilt validator for good. We removed it.

A voucher that sent each part just inside the timeout could slow a download to about 2 MiB/s. Sources now take turns of 5 s.
A weak spot remains: two liars and one honest validator that is stuck at an old height can keep an asker waiting for an hour,
if they are the first three to answer it.

## History across rotations

A snapshot holds no archive, so on a devnet whose seats had nearly all changed hands, older events could no longer be read.

| option | outcome |
| --- | --- |
| put the archive in the snapshot | not built: validators' archives differ in length, so three could not vouch for one |
| copy it in the background, each block proved by its certificate | built first. Seven rotations in a few seconds outran it, and history was lost for good |
| keep the leaver until the newcomer has the archive | not built: a leaver may be dead, and clients ask only the seats |
| the same copying, but the newcomer sends its first reading only when it is done | chosen |

The hard part is knowing when it is done, since nobody can prove that a block has been dropped. Waiting for all seven lets
one liar or one dead validator stop a rotation; believing three lets two liars and one rebuilt validator erase history. Five
is the only number that needs no liar's help, works with two down, and cannot be reached while three honest seats have the block.

The first version had three more ways to lose history, which showed when we wrote that argument down. It stopped at three
quarters of the limit. It never filled a gap, so validators that had each once been far behind held less and less. And a
block of over 4 MiB, which one large read makes, could not be sent, and hid all that lay before it.

The price is that a rotation waits for the copy. Turns go to the peer that has taken the least time, so two that dawdle get two
sevenths of it.

## How many blocks to keep

Replaying costs about as much as the blocks weigh, and a snapshot as much as the state does. So a validator keeps as many
bytes of blocks as it has of state, and at least 64 MiB. A fixed time would have been too much for a small, busy ledger,
and too little for one with 100 million records.

## Retiring

A leaver must not erase its keys while it may be needed: with two validators down, its share is the fifth on the handover,
and if all restart before that certificate is in the log it must sign again. So the mesh stays in the old epoch until the
handover is sealed, and shows only sealed handovers. One rule then serves both the live leaver and one that was dead at the
time: retire when a proven later set lacks this key.
