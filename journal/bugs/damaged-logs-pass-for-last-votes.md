# `recover` said that nothing was lost though no log could be read

**Found by** the seeded search over lost parts.

**How it showed.** With every state and history gone, and every log damaged, it gave all validators an old backup and exited with 0.

**Cause.** A folder whose stamp matched its mark was taken to have its last votes.

**Fix.** A validator whose log is damaged does not count as able to go on.

**Cost.** It has to catch up from four others, or a cut is needed.

**Test.** `TestWhicheverPartsAreLostABlockIsKeptOrItsLossAdmitted`, with seed 9. `-loss-seeds` and `-first-loss-seed` run more.
