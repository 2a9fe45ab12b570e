# A restored holder forgot its guess, and applied what the next holder had aborted

**Found by** a model that read the settlements.

**How it showed.** Two ledgers held for a tree of an expelled root, and both aborted it as a guess. The first then lost its seven disks, and was restored from a backup
from just before the guess. The root came back. The restore was confirmed, and that ledger applied the root's commit.

**Cause.** A restored ledger learns of a lost block only from a peer that holds a later certificate. A settlement sent no batch, so none did.

**Fix.** From format 4, a block that enacts a settlement or a fence sends a batch to each peer, as [a registration](restore-misses-later-peer.md) does. Both now
send one to a suspected peer too, since it may be back before the restore. On validator processes the restored ledger then stopped as rolled back, and
one with a backup from after the guess ran on.

**Test.** `TestPeersWitnessFencesAndSettlements` in `internal/ledger`.

**Cost.** One empty batch to each peer, for each fence and settlement. A backup from before one can no longer restore a whole ledger.

**What is left.** If no peer has taken that batch when the disks are lost, because all were cut off, expelled or had not registered the ledger, the restore is still confirmed.
The command could make the next holder wait until some peer has acknowledged the batch. That was not tried.
