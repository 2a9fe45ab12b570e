# A settlement could lose its receipt's certificate

**Found by** a model that tested [the fix that added that certificate](restore-after-settlement-by-receipt.md).

**How it showed.** A file had the call's own receipt and then a `status` receipt from an epoch that the ledger had not followed. In another, one character of the signature was damaged.
Both settlements were enacted, and a root that was then restored from before the commit ran the call again.

**Cause.** `propose settle` took the last matching certificate, and did not check it. The ledger drops one that it cannot verify.

**Fix.** The command checks each certificate, refuses a file that has a damaged one, and takes the earliest.

**Tests.** `TestAReceiptSettlesATreeWhoseRootRotatedBeforeItDied` in `cli` has both cases.

**Cost.** A receipt with a sound proof and a damaged certificate no longer settles a tree.
