# Steps of levelling were not paid for

**Found by** the search for costly inputs of `make soak`.

**How it showed.** A faulty ledger's batch of tiny steps took 42 to 56 times the memory of the standard mix. The limit is 20.

**Cause.** Their list grew a quarter at a time, and decoding each was free.

**Fix.** The list is made once. From format 6, each step is charged as an operation.

**Cost.** A long levelling may take more blocks. The charges of format 5 cannot change.

**Test.** `TestABatchOfTinyStepsOfLevellingCostsNoMoreThanItIsCharged`.
