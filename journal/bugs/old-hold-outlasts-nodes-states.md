# One old hold on a chain kept a restarted connector from ever auditing

**Found by** a tester of 356aa418. The search for a hold that was 3,000 blocks old took 50 s, and the node kept 32 s of states. The port refused every deal.

**Cause.** The search read states in the block at which it had begun, and remembered nothing after a failure.

**Fix.** Reading events needs no state. After each stretch of them, the search compares what it has with the newest final block, and the rest of the audit reads that block. A search that
fails goes on from where it was. It also stops asking at once for a span that the node has just refused.

**Cost.** A step of the search takes up to four small requests more.

**Test.** `TestOutsideASearchForAnOldHoldOutlastsTheNodesStates`.
