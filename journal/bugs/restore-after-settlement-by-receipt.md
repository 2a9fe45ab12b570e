# A root that was restored after a settlement by receipt ran the call again

**Found by** a model that tested [an earlier fix](restore-misses-held-commit.md), whose author had noted the case from reading.

**How it showed.** A root committed a sale and was cut off before its participants heard. They expelled it, and committed the tree by the client's receipt. The root then lost seven
disks, and was restored from a backup from just before the commit. It was confirmed, and refused the call as `unavailable`. Once it was let back, the retry paid a second time.

**Cause.** A restore is checked against the certificates that peers have. The settlement carried only the commit's proof, so no peer had one of the lost block.

**Fix.** The settlement also carries the receipt's certificate. The ledger checks it against the root's validators, and keeps it until the root's batches have caught up with it.
Its validators show it to the root, which stops as rolled back.

**Tests.** `TestASettlementKeepsTheCertificateOfItsReceiptOnlyIfTheRootSignedIt` in `internal/ledger`, and `tools/faults/restored-root-pays-twice.sh` with `RECEIPT=1`.

**Cost.** Format 4 has one more field in a settlement and in a stream. The receipt of a later `status` is of a later block, which a restore must then have too.

## When it was settled on the root's own answer

That answer was not certified, and a receipt of an epoch that the ledger had not followed could not be checked, so neither left a certificate. The seller got 400 for three sales of 100.

**Fix.** From format 5 the root's answer is [a signed statement](../checked-settlements.md) with a certificate, and evidence carries its handovers. A settled commit also keeps its submitter
and id, and the ledger refuses another tree of that root with them. A commit that was settled in format 4 has no such record.

**Tests.** `TestEverySettledCommitLeavesSomethingToShowARestoredRoot` and `TestTheIDOfASettledCommitNeverRunsAgain` in `internal/ledger`.
