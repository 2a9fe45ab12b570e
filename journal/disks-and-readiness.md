# Full disks, slow links, and what "ready" means

An outside review found these at 93253d6. The tests had missed them for one reason: their disks failed only at a sync of Pebble's log, their
links were fast, and they asked whether a validator was ready only after starting it.

## A write that fails inside Pebble

Pebble answers a failed write in three ways, by file. It tries a table again for ever, so `Open` spun on a full disk. It calls `Fatalf` for
the manifest, and ending that goroutine left others waiting. For a new log it panics with its lock released.

| option | |
| --- | --- |
| handle each of the three | there will be a fourth |
| `vfs.OnDiskFull` | only `ENOSPC`, not a quota or an I/O error |
| pretend that later writes succeed | Pebble reads back what it wrote, and may delete real files |
| never return from the failed write, and wait for Pebble only through `Fuse.Do` | chosen. The files are as after a crash, which is tested already |

Readers may still wait for a lock that the stopped goroutine holds, and a hung disk looks the same. So a validator that is stopping waits 10 s
for its parts, and then exits anyway.

## Calls that were already taken

Eighty calls of 200 bytes each wrote 7.8 MB, and were all accepted before the reserve was reached.

| option | |
| --- | --- |
| admit only as many calls as the free space could hold at worst | a tree may write tens of megabytes, so a disk with 10 GB free would hold a few hundred calls |
| go by what calls have lately written | a sudden burst is the very case |
| stop archiving, or pause execution | loses history, or stops reads and governance too |
| a flag in the payload | a leader could refuse anyone's calls by itself |
| a flag in the signed readings, and three of them stop methods for that block | chosen. It needs no state, and it also covers calls from other ledgers |

A validator sets the flag when it refuses calls, which includes hearing that three seats are full. If only the full ones set it, a leader that
proposes with the first five readings would often miss one. The disk is measured after each million steps as well as twice a second. In the
review's script 19 of the 80 calls now commit, the rest are refused, and no validator stops.

## The cache under a memory limit

We cut the cache to a fifth of the limit, 51 MiB of 256, and the process still reached 260 MiB. Its mappings showed a dozen arenas of the C
library, of 6 to 22 MiB each: Pebble's blocks are allocated on whichever thread reads them, and freed memory stays in that thread's arena.
With one arena the cache took 53 MiB and the process 146. We have not timed the lock of that arena on a large state with many cores;
`MALLOC_ARENA_MAX` overrides the setting.

## Parts on other disks

A mount point cannot be renamed, and renaming a link moves the data to the wrong disk. New contents are therefore staged inside the part, and
a marker file stands in for the atomic rename.

## A backup of a running validator

Only the validator can hold its state still, so the command has to ask it. A Unix socket in the folder would be the natural way, but its path
may have only 108 bytes, and a socket left by a crash breaks tools that copy the folder. The admin listener is optional and open to anyone. So
it is a loopback port, with a secret in the folder. The copy is the keys of one checkpoint, which needs no space on the validator's disk. Its
archive is cut at that height, because later certificates would make a ledger that is restored from it stop as diverged.

## Snapshots on a slow link

The asker left a source whose next part took half a second, and asked the next one for all eight parts again. On 4 Mbit/s every source was that
slow, so the link filled with copies until the pin lapsed. Any timeout that suits a slow link also lets a liar dawdle. Now nothing is timed: each
source gets another part when it delivers one, and an idle source gets the first missing part. A state of 60 MB arrived in 142 s and 70 MB,
where the link needs 120 s. The manifest was also sent again with every renewal of a pin, which for a large state would fill a slow link alone.

## Kept keys and snapshots

Three vouchers include an honest one only if they are the present validators. Asking five to vouch would end the runbook for three surviving
disks. So five seats must answer, with or without a checkpoint, and three must vouch. An empty validator's own seat has to count, or one lost
disk and two stopped validators would halt a ledger. But that validator cannot tell four kept keys from four true peers, so it counts itself only
after 5 s, in which the present set would have dialled it.

So four kept keys can still deceive an empty validator that no true peer reaches. That is outside the faults that the promises allow, and cannot be closed:

- A false snapshot needs three vouchers from one epoch's set. An honest leaver has erased its key, and an honest stayer vouches only for true state. So
  three seats of that set must be lying at once, beside the one that has lost its disk. The promises allow two in all.
- The empty validator's own key is a fifth key of that epoch. It has forgotten that the epoch ended, so with no snapshot at all it would vote and sign
  beside the four, and five keys can certify anything.
- It sees exactly what it would see if the epoch were the present one, four peers were honest and two were down. The ledger must then go on.
  Only something remembered can tell the two apart. A note of the epoch beside the keys would help unless the keys came back from a safe, which is the
  usual case after a lost machine, so it would change no guarantee and was not built.

The guarantees had put this under what follows when an assumption fails, while their assumption seemed to allow it. They now count such a key among the five.

## Ready

Ready meant "has caught up once". We considered a test for each cause: links, syncs, checkpoints, lag. One test covers them all, which is whether
a current block has lately come out of the far end. Heartbeats make that work on an idle ledger. Judging lag by the ledger's time was rejected,
since a validator with a wrong clock is still a useful voter; the engine says how many later blocks are final instead. The API still answers from
a validator that has stalled, because history and holds are needed most during an outage.

Idle ledgers send each other nothing, so an isolated one looked healthy until a deal needed it. A validator now pings one seat of a ledger that
has been silent for 4 s. Probing only when someone asks would cost nothing, but the first `calltree health` would then be wrong.
