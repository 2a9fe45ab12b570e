# Steps of levelling, and old values in the change log, were not paid for

**Found by** the searches for costly inputs of `make soak`, each within ten seconds. The limit is 20 times the standard mix.

| input | memory | cause | fix |
| --- | --- | --- | --- |
| A faulty ledger's batch of tiny steps of levelling | 38 to 54 times | Their list grew a quarter at a time, and decoding each was free | The list is made once, and each step is charged as an operation |
| Deals that delete large records | 24 times | The change log copies, hashes and archives each old value, for the price of one deletion | An old value of over 256 bytes is charged to the block by its size |

**What is left.** A ledger of format 4 gathers its log and drops it, and its charges cannot change. That is at most 16 MiB of copying in a block.

**Tests.** `TestABatchOfTinyStepsOfLevellingCostsNoMoreThanItIsCharged` and `TestDeletingLargeRecordsCostsNoMoreThanItIsCharged`.
