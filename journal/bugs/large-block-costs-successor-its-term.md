# A liar's large block cost the next leader its term

**Found by** the simulator, in one of 2,000 worlds that were all bursts.

**How it showed.** A lying leader had a block of 2.3 MB notarized without showing it to its successor. The followers gave the successor up while it was still fetching that block.

**Cause.** A new term's timeout did not allow for what its leader may have to fetch.

**Fix.** Until a block of the new term is final, the timeout is longer by 0.2 s for each MB of the last four blocks, and by at most 2.5 s.

**Cost.** If the successor is dead, and its link has not shown that, passing over it takes that much longer. For blocks of 100 kB that is 80 ms.

**Test.** `TestALeaderThatMustFetchALargeBlockKeepsItsTerm`.
