# Two restored ledgers can wait for each other at their handovers

**Found by** the simulator of whole validators, in one of 10,000 fresh seeds. It was never shown on real processes.

**How it showed.** Two ledgers were restored, each with a rotation approved and its newcomer running. Each ordered its handover while it waited to be confirmed, and
some validators then restarted. Neither ledger certified another block.

**Cause.** A validator confirms a peer's restore only if it is current. That means that it has caught up, or that its ledger stands still and five seats have no
block in their logs that it has yet to execute. The driver holds the engine at a handover until the block before it has a certificate, and a restored ledger makes
none until it is confirmed. A validator that starts with the handover in its log therefore neither catches up nor reaches the end of that log. With too few current
validators on both ledgers, neither confirms the other. One ledger in that state is confirmed by its peers, and goes on.

**Fix.** Counting such a validator as current was not safe, since its position could leave out the handover's deliveries. The wait itself is gone instead. After a [cut](../cuts.md) a ledger
signs blocks at once, and only its calls wait for peers, so it can always answer them.

**Tests.** `internal/testing/sim/cuts` cuts every ledger at once during rotations, and `tools/faults/all-ledgers-lost-at-once.sh` does so to six on real processes.
