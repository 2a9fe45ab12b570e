# A cut left out the block of a handover whose certificate was lost

**Found by** a tester's recorded run, in which validators were killed during a change of scheme and a cut admitted a loss although three of four folders had survived.
That run's folders are gone, so its cause is inferred. A test with real validators shows the same.

**How it showed.** Every survivor had logged the last block of an epoch as final, and none had its certificate. The cut ended one block earlier. Lost seats may have had that certificate,
and have confirmed the block's calls, so three honest survivors could lose confirmed calls.

**Cause.** Nobody can follow a handover that has no certificate, and a cut's signers are too few to make one. So `recover` passed over the whole block.

**Fix.** A cut keeps that block's payload, and executes it as an ordinary block, which ends no epoch. Its outcomes, its writes and its batches to peers are the same. The rotation goes on waiting,
and a change of scheme is proposed again. `recover --export` does the same. The cut still admits a loss, since the header is not the one that may have been certified.

We also thought of having the last block of an epoch execute no call. That changes every handover, and helps no ledger before format 6.

**Cost.** Such a recovery rebuilds the ledger twice. `verify` names a receipt of the true block as beyond the cut, although its call stands. Given that receipt, `recover` keeps the true block instead.

**Tests.** `TestACutKeepsTheBlockOfAHandoverWhoseCertificateIsLost` and `TestACutKeepsTheDealsOfAHandoverAndNotTheHandover`.
