# Late certificates let a leader leave a call out for good

**Found by** a model that reviewed the code, in the block path's test world.

**How it showed.** With shares held up for 300 ms in every 550, a leader left one call out of 1,263 blocks, with no complaint.

**Cause.** Each late certificate started the wait again.

**Fix.** It no longer does once 64 blocks have left the input out. Pausing the wait instead would need every waiting request to be revised at each stall. There is no cost.

**Test.** `TestLateCertificatesDoNotExcuseCensorshipForEver`. It was not shown on real processes.
In the simulator, `TestLiarsCannotLeaveACallOutBehindLateCertificates` has two lying leaders try it, on a network that loses shares whenever they lead. They hold a call up for about 11 s.
