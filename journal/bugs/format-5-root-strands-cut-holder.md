# A root that was cut in format 5 left a cut holder's lock held

**Found by** a tester of format 6, by reading.

**How it showed.** A root was cut by e06120f6, and a participant by a later binary, back to its vote. A third ledger had applied the deal and forgotten its proof. The lock was never released.

**Cause.** The holder waited for a proof that nobody had. [The same case](format-5-peer-leaves-holds-for-good.md) had been mended only for a root of format 6.

**Fix.** A holder that has had the tree since before its own loss names the deal as split. Any other waits for the root's switch, since the proof may only be too long for format 5, and `health` says so.

**Cost.** A root of format 5 does not add that holder to its outcome. The holder's own `split` event names it.

**Test.** `TestACutHolderNamesADealWhoseRootWasCutInFormatFive`.
