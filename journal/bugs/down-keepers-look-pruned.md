# History was called pruned while the leavers that kept it were down

**Found by** a model that was fixing [a like bug](two-down-look-pruned.md), by reading.

**How it showed.** No seat had the oldest blocks, and the one keeper that did was down. `events` gave none of three payments, and exited with 0.

**Cause.** A validator took a block for gone once every seat lacked it. It did not wait for keepers, since one that is down cannot be told from one that has finished.

**Fix.** An archive that begins at a snapshot has a file, `inheriting`, until it has all that it wants or has learnt that there is no more. Meanwhile the
validator answers `unavailable` for older blocks, unless every keeper has said that it lacks them or five validators have given them up for good.

At first every validator wanted five (`finished-keeper-awaited-for-good`). A model that tested the operator's tools then showed that after four lost disks, the emptied validators waited for good
for a keeper that had finished long ago. So only a newcomer wants five, and one that has lost its disk takes the word of three.

Waiting for every keeper would have been simpler. But a ledger that once had a retention would then never again be readable from its start.

**Tests.** `TestHistoryIsNotGoneWhileAKeeperThatMayHaveItIsSilent`, `TestAValidatorWhoseRetentionIsLiftedWaitsForNoKeeper`
and `TestAValidatorThatHasLostItsDiskBelievesThreeSurvivorsOfWhatIsPruned`. Two older tests expected
`pruned` with both keepers down. One now expects the wait, and the other has its keepers up.

**Cost.** If the keepers' disks are really lost, the seats wait until their operators delete that file. An archive of an earlier release has no such file.
