# A validator with an old state deleted its archive above a gap

**Found by** a model that was fixing another bug of the archive, by reading.

**How it showed.** A validator was given an older `state/`, and one of the segments after that checkpoint was torn. Its start deleted every later
segment, though no other validator was up. A lost state that is rebuilt from the genesis, and then restarted, meets the same rule.

**Cause.** The archive went on at the first block that it lacked after the checkpoint, and took all above that for the torn end of a power cut. But a
validator that far behind may take a snapshot, and never write those blocks again.

**Fix.** Those segments stay on disk. They are served once a replay has reached them, or the state has passed them. The gaps between them are marked, so
that they are copied. `verify-backup` wants a block log that reaches the last of them.

**Tests.** `TestAStateThatIsFarBehindCostsTheArchiveNoBlock` and `TestAReplayJoinsUpWithTheBlocksAboveAFlaw`.

**Cost and limits.** They are not lent while the state is below the gap. A segment is read only as far as its first damaged block, so one whose very first
block is damaged is still written anew.
