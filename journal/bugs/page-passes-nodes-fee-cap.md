# A full page could cost more than a chain's node lets one transaction

**Found by** a tester of 356aa418, in the code. Geth refuses a transaction that may cost over one ether, which a full page reaches at about 50 gwei.

**Cause.** The carrier divided a page only by gas, so it offered the same transaction until gas was cheaper.

**Fix.** After that refusal, in the words of geth or of Besu, it takes a quarter less gas for each transaction until one is accepted.

**Cost.** Each further transaction pays for checking the page again.

**Test.** `TestOutsideAPageIsDividedToFitANodesFeeCap`, in which a relay plays the node. Neither geth nor Besu was run.
