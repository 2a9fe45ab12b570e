# A refilled seat was ready a moment too soon

**What users met.** A seat whose disk had been replaced was called ready up to 100 ms before its folder was marked as the latest. If it was stopped in that time it left no copy
of its last votes, and `recover` then had one validator fewer to go on with.

**Fix.** A seat is not ready while its folder is stale. `TestASeatThatWasEmptiedLeavesAFarewellIfItIsStoppedAsSoonAsItIsReady` failed in its first round without that.
The race had shown once, as a failure of `TestLostDisksRunbook`.
