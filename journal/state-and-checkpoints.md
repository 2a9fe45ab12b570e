# What is written to disk, and when

## The problem

The design study found that keys written for each deal are what a store costs: 5.5 µs a write. A deal of the standard
mix has 4.55 segments and about eight holds. Each is created, changed once or twice, and deleted within a few hundred
milliseconds. Stored as keys, with the messages and the tree's own record, that is some 50 writes: 275 µs for each
replica, against a budget of 214 µs for everything. (That is arithmetic. We did not build it.)

## The choice

Nothing in flight is ever a key. The ordering engine's log is synced before a block is executed, and execution is a pure
function of that log, so the log is all the durability that a certificate needs.

- Trees, holds and streams live in memory. About every four seconds, at heights on which all validators agree, they are
  saved as one blob.
- Committed writes collect in an overlay, and go to Pebble in the same atomic batch as the blob. A hot balance is then
  one write for each checkpoint, not one for each deal.
- A restart loads the last checkpoint and replays the log. A snapshot is a checkpoint.

## What it costs

- A restart replays up to four seconds of blocks.
- Whatever is rebuilt from the blob must behave exactly as the original did, or a restarted validator diverges. Queues
  are ordered by age, not by arrival, and nothing reads the order of a map or of a holder list. Every transcript runs a
  second time with a restart after every block, and the simulator restarts at random.
- The state digest is a running hash of the writes, not a tree over the state. It shows divergence at the block where it
  happens, for one SHA-256 pass. It cannot prove a single key, so reads are ordered and answered as leaves, and a snapshot
  needs its own hash, signed by three validators.
