# Two ledgers that were restored in part waited for each other

**Found by** a model that tested the operator's tools.

**How it showed.** Two ledgers each lost five disks, and came back with two survivors and three restored validators. One of those was down for a
moment. From then on, neither ledger confirmed the other's restore.

**Cause.** A validator's word about another ledger counts only while its own ledger makes blocks, or while it is itself waiting after a restore. A survivor
waits for nothing, yet its ledger stands still until the restored seats sign.

**Fix.** Its word also counts while four other seats answer its questions, and three or more executed blocks lack their certificates. A ledger in that
state has a quorum, so it has no block under way that this validator has not seen.

**Test.** `TestTwoLedgersThatAreRestoredInPartConfirmEachOther`.
