# A shipper that had left held a restart for 30 s

**Found by** a tester of [the wait for a new shipper](new-shipper-is-not-awaited.md), which brought it.

**How it showed.** A validator was down while a shipper was replaced. The whole ledger restarted, needed that validator, and took 32 s in place of 8.

**Cause.** Once it had caught up, it took the leaver for a shipper whose admission was yet to be replayed.

**Fix.** Only a shipper that the process has never found among the validators counts as one to come.

**Tests.** `TestAShipperIsAwaitedBeforeItsAdmissionHasBeenReplayed`, and `tools/faults/departed-shipper-holds-restart.sh`.
