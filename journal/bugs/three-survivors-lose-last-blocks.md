# Three honest survivors lost blocks that were in their logs

**Found by** a tester of e06120f6.

**How it showed.** Four lost disks of seven need a cut that admits a loss, and that kept only blocks whose certificates survived. Certificates are not synced, so a power cut
undid confirmed calls that the release before had kept.

**Cause.** Only a whole cut could stand in for a certificate.

**Fix.** One of any three survivors has signed each certified block, and logged it first. A cut now keeps every block that some log proves final, so it is still a prefix of what
peers saw. Simplex checks the finalizations and hashes in a log for that, as CometBFT did. The cut still admits a loss, since one lying survivor could hide a block.

**Cost.** A signature check for each block that is read from a log. Two cases remain. Distant validators sign a block before it is final. If no survivor learnt that the last one
became so, only its receipt or a peer's folder brings it back, since it cannot be told from a block that was given up. And a cut lists at most 1,365 blocks without certificates.

**Test.** `TestThreeSurvivorsKeepBlocksWhoseCertificatesAreLost`, `TestALogProvesItsBlocksFinal`, and `tools/faults/four-lost-disks.sh`.
