# A restored ledger believed a peer that was still replaying

**Found by** a model that tested the operator's tools.

**How it showed.** One outage took a ledger's seven disks and stopped its peer. While the peer replayed the blocks after its checkpoint, its
validators told the restored ledger how far that checkpoint had followed it. The restored ledger certified heights that it had used before.

**Cause.** Any position counted as a confirmation. A position also left out the batches that a validator had checked and was holding for a block.

**Fix.** A position says whether its sender has caught up since it started, and only those count. It shows the newest certificate that the
sender has checked, executed or not. A ledger that was put back by hand goes on asking until three seats that have caught up have answered.

**Cost.** A restore waits until five validators of each peer have caught up, so a peer with no quorum holds it up.

**Tests.** `TestAPeerThatIsStillReplayingConfirmsNoRestore` and `TestAPeerThatHoldsALostBatchForABlockConfirmsNoRestore`. Neither depends on timing.
