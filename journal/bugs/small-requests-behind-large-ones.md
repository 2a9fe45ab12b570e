# Small requests waited seconds behind large ones, and the leader was deposed

**Found by** the simulator, with a burst of 60 kB calls on a ledger of 13 seats with uplinks of 100 Mbit/s.

**Cause.** Each turn of a queue pays for 1 KiB. Large calls that came together were all paid for in the same round, and each filled a block. So that round took 39 blocks, in which a queue of queries had one turn.

**Fix.** A proposal with a request of over 32 KiB also takes up to 8 KiB of small ones.

**Test.** `TestASmallRequestDoesNotWaitForARoundOfLargeOnes`.
