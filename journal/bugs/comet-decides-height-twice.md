# CometBFT decided a second block at a confirmed height

**Found by** a tester of e06120f6, on real processes.

**How it showed.** Two seats of four lost `state/` alone, and a third had missed the last calls. The three decided another block at a confirmed height. They then stopped at every start, with `state differs`.

**Cause.** A replica read its own log only at the start. If its state was older than the blocks that it had pruned, it fetched those, and then took the peers' tip for the ledger's.
It voted there, though its log had a decision for that height, and a decision erases the vote record. It did the same at a height that it had pruned.

**Fix.** At the start a replica notes the highest height that its log has decided or pruned. Until it has passed that, it does not vote, does not count as caught up, and answers no other starter's question.
It takes each block from its own log if that has it.

**Cost.** If no validator that is up has the pruned blocks, the ledger waits for one that has them or a snapshot, or for `recover`.

**Tests.** `TestAReplicaThatRebuildsItsStateTakesNoPartWhereItHasDecided` and `TestAReplicaThatRebuildsItsStateGoesOnFromItsOwnLog`.
