# A co-signed batch was paid again with its signers in another order

**Found by** a tester. It is in e06120f6 too.

**How it showed.** A file was paid with `--as x,y`, and sent again under the same prefix with `--as y,x`. Every line was paid twice, with exit code 0.

**Cause.** A prefix's marks are ids, an id belongs to its submitter, and a run left and sought them only under each line's first signer.

**Fix.** Every signer of a line leaves the marks on its root, and a run asks under all of its signers. Only asking under all would have missed `--as y` after `--as x,y`.
That missed a run with all new signers, and [files with ids of their own](own-ids-pay-twice.md), so [names](../batch-names.md) have replaced it.

**Cost.** Two more rejected calls and a query on each ledger for each co-signer. Two submitters who have a co-signer in common can no longer use the same prefix.

**Tests.** `testNoFlagMovesAFile` in `cli`, and `tools/faults/batch-swapped-signers-pays-again.sh`.
