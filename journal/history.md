# History is kept, unless an operator says otherwise

## The problem

At 84d74fa the archive held every leaf of every block, and dropped the oldest at 16 GiB (256 MiB in a devnet).

| fault | how it showed |
| --- | --- |
| reads were archived | 4,800 reads of one 65 KB record pushed everyone's receipts out of all seven archives of a devnet |
| a block over 64 MiB was not copied, nor anything older | after 1,500 reads in one burst and seven rotations, the first outcome was gone |
| the default dropped receipts | by arithmetic, after 7.5 hours at 3,000 deals a second |
| any cursor was accepted | `events a --from 999999.0` printed nothing, and exited with 0 |
| a leaver retired on a handover's certificate | two liars showed one to the leaver alone, and the ledger stopped for good |
| a follower made a validator reread its open segment | up to 8 MiB for each block |

## Decisions

**Keep only what history lists.** The rest of a block is replaced by the fewest hashes that prove the kept leaves, so a run
of reads costs at most two hashes for each level of the tree. The same 4,800 reads now leave the whole archive at 45 KB.

The first idea was one hash for each read. It costs 32 bytes a read, which is 8 GB a day at 3,000 a second. It also has a
hole: a hash does not say what it stands for, so a liar could hand a newcomer an outcome as the hash of a read, and the
block would still match its certificate. Asking three seats to agree would close that, but fails when only one keeper has
the block. So the header counts the listed leaves. A header of format 1 has no count, and its block is kept and copied entire.

An empty block keeps its certificate and nothing else. Dropping that too would make a gap that no newcomer could check, and
anchors are made from headers.

**A large block is copied in slices,** each with its own proof. Raising the cap would have let a liar fill the asker's
memory with bytes that cannot be checked until the end. Now the asker holds only certified leaves, and there is no cap.

**The segments keep their format.** Moving to Pebble would have given an index for nothing, but every old archive would have
had to be converted before its validator could start. The records already lie in frames of 32 KiB at which a reader can
begin, so the index is one height for each frame, in memory. A follower at the tip now costs 26 KB for each block.

**The newcomer takes its seat first.** With no limit on history, copying first would have no limit either: a terabyte takes
14 hours at 20 MiB a second. But then seven quick rotations leave the old blocks only with those who have left.

| how a leaver could lend its history | why not |
| --- | --- |
| stay in the mesh | it needs its node key, which on an Ed25519 ledger also signs headers. It could not restart without it |
| push to the seats' API | every seat would take megabytes from strangers |
| **answer at its old address, with a throwaway key** | chosen. Blocks prove themselves, so only the asker has to be known |

On a devnet with 448 MiB of history, seven rotations took 6 s, after which no seat had more than 27 MiB. The devnet was
then stopped and started, and every seat copied the rest from the keepers within about a minute.

A copier no longer concludes that a block is gone when five seats lack it, since they may all be copying. For the same
reason it tells readers that it is still copying, and not that their cursor is pruned. Otherwise a reader with no cursor
would have begun in the middle, in silence.

**A leaver believes three seats, and not a certificate.** One of the three is honest, and lists a handover only once it is in
the log. Its own log cannot tell it, since the others drop it at that very block.

**A full disk refuses calls.** The reserve is 256 MiB plus a quarter of the state. A share of the disk would have stopped a
machine with a large disk that is 95% full, although gigabytes are left. The warning does use a share, since it stops nothing.
One validator's `busy` only sends clients to the next, so each also refuses while three others are full.

**A cursor carries 8 bytes of its block's leaf root.** A ledger's name would not have caught a restore. The state digest
would have done as well. Validators make the comparison and three must agree, because the entry before a cursor may be one
that this reader cannot see.

Two more ways to lose history turned up on the way. A validator whose state was damaged began again at height 0, and
deleted its whole archive as being ahead of the state. And a damaged segment was never copied again. Both are fixed.

## Why the earlier tests missed these

| kind | why |
| --- | --- |
| lost history | The tests checked that dropping worked and was reported, which was the design. None asked who could cause it. Their blocks held only small outcomes, and the largest block in a test of copying was 11 MiB, under the cap |
| cursors | Every cursor in a test came from the same run of the same ledger, and every follower started on a healthy one |
| retiring early | Tests of rotation had crashes but no liars. The simulator has liars, but not the code that erases keys |
| the sync before a checkpoint | The archive called `os` directly, and a stopped process loses no unsynced writes. It now goes through Pebble's `vfs`, and a test cuts the power of all seven |
| rereading | Tests checked what a reader got, and not what it cost. One now counts the bytes read |

## What is still weak

- Trees that are rooted elsewhere still call a ledger whose disks are full, and use up its reserve.
- Damage is found only when it is read, by a member, a backup, or the scrub that a keeper asks for before it leaves.
- A keeper that was down while all seven seats changed learns of the new ones only if they ask it for blocks. Otherwise it
  never exits by itself.
- A cursor without a mark is checked only for being ahead of the ledger.

## What a keeper waits for, at 314880b

Readers are told `unavailable`, and not `pruned`, for as long as that block may be with a seat or a keeper that is silent.
A silent keeper is not waited for once five validators have pruned the block, or three if the asker has lost its disk and is no newcomer.

1. The newcomer takes its seat as soon as it has the state, however long the history is.
2. The leaver waits until three of the new seats say that they have the handover on disk. It then writes `data/retired`, erases its
   keys, and starts its program afresh so that they leave its memory too. If it cannot write that file, it keeps its keys until it can.
3. The leaver runs on as a **keeper**. At its old peer address it lends its archive to whoever has a seat, and does nothing
   else. It can be restarted, and needs no keys for that. If nearly all the seats that it knew have changed hands, the holder of its old
   seat tells it of the new ones. That validator dials its address at least every ten minutes, even once the keeper has finished.
4. It waits until five seats, its own old one among them, say that they have all that it has, or have filled their own `archive_mib`.
   Either its successor or three seats must have it all. If it has an `archive_mib` itself, one that is no smaller will do.
5. Those seats then read their archives through, at a tenth of the speed that their disks allow, and copy again whatever has rotted. Of history
   in storage they check the list, and a few files.
   When they have done so, it logs `the history is safe` and exits with status 0. Its data may then be deleted.
