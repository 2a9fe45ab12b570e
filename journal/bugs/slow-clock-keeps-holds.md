# A ledger whose clocks are behind takes decisions late

**Found by** the simulator, and then on real processes by a model that tried the known issues. It is open. Nothing is lost.

**How it showed.** One ledger's clocks were 20 s behind. A second let a third's lease lapse, and the first then applied none of the second's decisions for up to 20 s.

The same cause explains a stall that was seen after two ledgers' clocks, 25 s ahead, had been put right. On real processes we saw that stall only when a lease had lapsed
between those two while they were ahead. Deals were then refused until the true time had reached that lease's end.

**Cause.** A lapse moves the horizon, which is stamped on every batch, and a batch waits while its stamp is ahead of its receiver's time. See [the design](../leases-and-the-horizon.md).

**Why it stays.** The receiver cannot tell its own slow clocks from a faulty sender's false stamp, and each way out breaks a promise that matters more than this delay.

| option | what goes wrong |
| --- | --- |
| take the batch and its stamp | A faulty ledger can end all of the receiver's trees, again and again |
| take its decisions without the stamp | A commit can depend on the write that the lapse let through, so trees are no longer serializable |
| let only aborts pass | Commits still wait, and a stream is no longer consumed in order |
| move the horizon only when a write passes the lapsed lock | That makes it rarer, but one such write brings it back |
| let a lease lapse only once every peer's time has passed it | One missing or faulty ledger keeps every lease alive |

None was built. The delay is at most the clocks' error, and needs one that is well past the 2 s that are assumed.

**Test.** `TestALedgerWhoseClocksAreBehindTakesDecisionsAtOnce`, which is expected to fail.
