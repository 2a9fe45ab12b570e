# Two restored ledgers can wait for each other at their handovers

**Found by** the simulator of whole validators, in one of 10,000 fresh seeds. It is open, and has not been shown on real processes.

**How it showed.** Two ledgers were restored, each with a rotation approved and its newcomer running. Each ordered its handover while it waited to be confirmed, and
some validators then restarted. Neither ledger certified another block.

**Cause.** A validator confirms a peer's restore only if it is current. That means that it has caught up, or that its ledger stands still and five seats have no
block in their logs that it has yet to execute. The driver holds the engine at a handover until the block before it has a certificate, and a restored ledger makes
none until it is confirmed. A validator that starts with the handover in its log therefore neither catches up nor reaches the end of that log. With too few current
validators on both ledgers, neither confirms the other. One ledger in that state is confirmed by its peers, and goes on.

**Why it is open.** Counting such a validator as current is not safe by itself. The block path has not seen the handover's deliveries, so its position may leave out
a batch that the peer's restore has lost. A fix has to show those, and also decide what the blocks that an old epoch orders past its end count for.

**What to do.** Keep newcomers stopped until the restores are confirmed. If the ledgers already wait, delete `data/restored` on the stopped validators of one of them,
which gives up that ledger's check for lost blocks. With the failing seed, doing so on either ledger let both go on.

**Test.** `TestTwoRestoredLedgersConfirmEachOtherAfterARestartAtAHandover` is expected to fail. It covers the block path's part, and first shows that one ledger at a
handover is no obstacle.
