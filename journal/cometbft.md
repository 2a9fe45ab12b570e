# The first ordering engine: how much of CometBFT to use

## The problem

Ordering had to be durable, reconfigurable and maintained, and the design study had found only CometBFT to be all three:
scripted leader changes made SmartBFT certify two blocks at one height. But the study also measured a stock CometBFT
node at 7 to 13 ms of CPU and 9.5 synced writes for each block and validator, and 255 ms a block with 42 validators on
2 cores. The demo has to run on those 2 cores, and an idle network may use a tenth of one.

## Options

The first two were judged by reading the source of v0.38.27, and were not built.

1. **A whole node.** It has its own sockets, which the validators' authenticated links and the devnet's faults do not
   reach. A new validator set takes effect two blocks late, where a handover needs it at once.
2. **Its reactors over our links.** The consensus reactor copies the round state on a 100 µs ticker that cannot be
   configured, which is 420,000 wake-ups a second for 42 idle validators. Two goroutines for each peer then poll that
   copy, so every hop waits for a sleep to end. A dead proposer costs a timeout every seven blocks, for good.
3. **Its state machine alone, on a new chain for each height.** Chosen. `consensus.State` does the rounds, locks and
   vote counting, unchanged. We carry the messages and keep the log.

A chain of one block removed more than it added:

| in one long chain | with a chain for each height |
| --- | --- |
| each block carries the last commit, and `ValidateBlock` checks it three times | there is no last commit |
| the proposer rotates, so every validator needs every input | the last block's author leads until it fails or three complain |
| a snapshot needs the last block id, time, commit and proposer priorities | a height and a validator set are enough |
| sleeping when idle needs a mempool and a dummy transaction | no state machine runs until a block is wanted |

The block's only transaction is the payload's SHA-256, so CometBFT never copies or hashes the payload. Each validator
builds that block for itself, and votes travel as 134 fixed bytes, so no peer's bytes reach CometBFT's decoders.

## Restarts

The first plan was to keep CometBFT's write-ahead log and replay it. That restores a lock only if the same votes are
counted again, and a liar's second vote is counted only after a peer has claimed a majority, which is not logged. So the
signer syncs a record of its round, lock and the votes behind them with each vote, and a restart sets those fields
directly. That is three syncs a block: prevote, precommit with the payload, and decision.

## Numbers

`BenchmarkBlocks` orders one block after another on seven engines in one process, with real syncs. On a shared 32-core
AMD EPYC at a load average of about 55, a 1 KB block took 4.1 ms and a 512 KB block 8.8 ms. The design study's stock node
took 14 ms for 1 KB, in a different harness.

With 42 processes at 100 to 300 deals a second, on the same machine far past saturation, `check.py` passed and no deal
was refused in one run each of: `kill-leaders`, `two-down`, `wipe`, `rewind`, `blackout`, `kill-ledgers`, `rebuild:cash`,
`rotate-dead`, `rotate-all` and the four `lying-leaders`. In `kill-leaders`, the longest pause after a kill was 1.0 s.

## The price

- Two private fields are reached by reflection (`observer.go`): the log, and a statistics queue that only the reactor
  drains and that blocks the state machine after 1,000 votes. Tests fail if an upgrade moves either. The public API of
  v0.38.27 has no way round: `OnStart` opens a log file unless the field is set, and nothing else starts the state machine.
- Gossip is ours, so the argument for liveness is too. Tendermint assumes that what one honest validator hears, all do.
  Here that holds by asking: after 200 ms without a block, peers answer with the votes of their last two rounds and of
  their locks.
- A leader that delays each block by just under the 600 ms timeout is replaced only if validators [complain](bad-leaders.md).
- Ordering, syncing and execution take turns. Overlapping them is left to the second engine.

This makes the `baseline` commit faster than a stock node would be, so ratios to it understate the gain over one.
