# A restored root refused a tree that its participants had committed

**Found by** a model that tested Go contracts, as a lead from reading the code.

**How it showed.** A root's commit reached only a fenced ledger, which read its proof and left the batch unconsumed. The root went, that ledger's validators restarted, and both holders
committed the tree by the proof. The root then lost its seven disks, and was restored from a backup from just before the commit. The restore was confirmed, and the root
refused the call as `unavailable`, which invites a retry.

**Cause.** A ledger kept a peer's certificate only when it consumed a batch. That of a waiting batch was in the validators' memory alone. The same went for a batch whose commits
are applied over several blocks.

**Fix.** From format 4, a ledger also keeps the certificate of the batches that come next and must wait, and never exchanges it for one that covers less than it has read.
On validator processes the restored root then stopped as rolled back.

**Tests.** `TestALedgerKeepsTheCertificateOfACommitThatItHasOnlyRead` and `TestALedgerKeepsTheCertificateOfABatchThatItHasAppliedInPart` in `internal/ledger`, and
`tools/faults/restore-misses-held-commit.sh`.

**Cost.** The chain of a delivery that has to wait is hashed once more.

A proof that no batch has brought is [another case](restore-after-settlement-by-receipt.md).

That script went with the restore that it tested. A root now comes back by a [cut](../cuts.md), which `tools/faults/restored-root-pays-twice.sh` shows after a settlement.
