# Leaping over missed blocks

## The problem

After a minute's outage at 10,000 deals a second, London needed 11 to over 25 s to count again. Either way back was slow.

- **Replay** runs at about 2.5 times the load, so a minute's arrears take 40 s. A ledger with a large state keeps that many blocks, and so always went this way.
- **A snapshot** has five seats walk and hash the whole state, walk it again to send it, and the asker encode every key into tables. That grows with the state, and deals were slowest while it ran.

## The rule

A busy ledger already writes each checkpoint as sorted, compressed tables, which Pebble takes by a hard link. A second link keeps them for 48 checkpoints, or 512 MiB.
The store's own keys go in a table of their own, which is not shared. A checkpoint that is too small for tables gets some as well, once the ledger is busy.

1. A seat that may be behind asks each seat that speaks to it how many bytes of tables lie after its last block. It names its checkpoint by the SHA-256 of its record.
2. If f + 1 seats say 8 MiB or more, with each block counting for 4 KiB, or the blocks are pruned, it stops its replica, and clones its state by hard links.
3. It fetches the tables since its checkpoint, and the newest record, by the steps of a snapshot: a quorum answers, f + 1 sign equal lists of hashes, and each part is checked.
4. Pebble takes the tables as they are. The clone replaces the state, and the seat starts as after any snapshot, abstention included.
5. If that fails, it replays for a minute, or fetches a whole snapshot if it must.

It applies from format 5. Observers, and seats that ship a backup, leap only over pruned blocks.

## Why it is safe

The signed list names the checkpoint that the tables follow, and one signer is honest. So they are what an honest validator wrote between a checkpoint with that record and the new one. A record has
the height and the digest of the state, and is saved only once its block is certified. So equal records mean equal states, even if a cut has given that height to another block. The name is read from the clone itself.
No table is opened before its hash has been checked. A crash leaves the old state, or the new one, or none, as with a snapshot.

Liars can refuse to help, which at worst leads to the old ways. With one honest seat they can make a validator leap that is truly that far behind. A pin doubles what is kept, until the disk is short.

## What it gains

These are single runs on a crowded, shared machine, with data in memory. Times are from the heal.

| | 8,000 a second, away for 37 s | 10,000, away for 43 s |
| --- | --- | --- |
| `cash` and `title` decide to leap | 0.2 s | 0.5 s |
| three seats have vouched for 49 to 87 parts | 0.6 s | 0.8 s |
| the state is installed | 0.85 s | 1.1 s |
| the seat has opened it, and filled its cache | 1.7 s | 2.6 s |
| p99 is as before the outage | 6 s | 7 s |

By whole snapshots, in an overloaded run with data on a shared disk, those seats started after 10 to 15 s. What is left is the replay from a checkpoint that is up to 14 s old. In a profile, that was bound by the thread that executes.
On separate machines, after a minute away, all six ledgers leapt, and had installed their states 1 to 4 s after the first link came back. Opening them then took up to 6.5 s, where it takes 0.3 s on a quiet machine.
That machine lost a third of its time to its host, and the ledgers were overloaded, so their records were large. We did not part those causes.
A later run of df8b5163 there had its p99 under 1 s again 7 s after the return, where cc7c8982 took 12 s.
A seat that is killed before it has installed the changes replays instead, since its log already names the newest block.
The first version kept nothing until a checkpoint was large enough for tables, so `pool` and `insurance` replayed instead.

## Options

| option | why not |
| --- | --- |
| Longer logs | [Measured before](catching-up.md#a-site-that-returns), and slower than snapshots |
| Voting before executing | A hop still waits for Virginia's share |
| The difference of two Pebble snapshots | It walks the whole state, and an old snapshot holds up compaction |
| Runs of keys, written beside each checkpoint | Any two binaries would agree on them, but every checkpoint would be encoded and written twice |
| Taking the tables into the open store | Several checkpoints cannot be taken at once, so a crash would leave a state that never was |
