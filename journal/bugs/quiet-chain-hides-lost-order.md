# A quiet chain lost a booked order, and its port stayed open and healthy

**Found by** a tester of 8cc8492b, which had caused it.

**How it showed.** A private chain that makes blocks only for transactions was put back to before a booked transfer. `health` passed, and `status`
still called the deal booked.

**Cause.** That commit took a node whose last block is older than the ledger's for one that is behind, so its witness testified nothing.

**Fix.** The two cases cannot be told apart, so each side takes the safe answer. A running witness says that the books differ, which stops the port
and withholds "booked" until they agree. `port audit`, from which repairs are drafted, says that it does not know, until the chain has a new block.

**Cost.** A quorum of witnesses whose nodes are far behind stops the port meanwhile, as at 356aa418.

**Tests.** `TestAWitnessWhoseNodeLacksOrdersStopsThePortHoweverOldItsLastBlock`, and `tools/faults/quiet-chain-hides-lost-order.sh`. The tester's
script wanted the audit to name the loss with no new block. This one first demands that `health` and `status` fail, and then makes blocks.
