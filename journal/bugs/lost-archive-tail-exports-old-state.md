# After a power cut, an export lacked confirmed calls

**Found by** a model that followed a lead from the review of [an earlier fix](slow-start-exports-old-state.md).

**How it showed.** All seven validators were killed 110 calls after a checkpoint, and their archives were cut back to what had been synced. Four were started again.
`export` gave 66 of the 110 confirmed calls, and said that the validator had no later block. With whole archives it gave all 110.

**Cause.** A validator answered operators once it had replayed its log as far as its archive went, and had executed nothing for 6 s. The archive had lost its certificates, and
without a quorum nobody could make them again, so the replay was held 66 blocks after the checkpoint. A single block that took 6 s to replay had the same effect.

**Fix.** A validator that is held like that before the end of its log refuses, and so does one that is executing a block.

**Test.** `TestAValidatorThatLostCertificatesIsStrandedOnlyAtTheEndOfWhatItHad`, which failed before the fix.

**Cost.** Such a validator answers `holds`, `in-doubt` and `export` only once a peer has given it the certificates, or its ledger has a quorum.
