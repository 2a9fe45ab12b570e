# Three honest survivors lost blocks that were in their logs

**Found by** a tester of e06120f6.

**How it showed.** Four lost disks of seven need a cut that admits a loss, and that kept only blocks whose certificates survived. Certificates are not synced, so a power cut
undid confirmed calls that the release before had kept.

**Cause.** Only a whole cut could stand in for a certificate.

**Fix.** One of any three survivors has signed each certified block, and logged it first. A cut now keeps every block that some log proves final, so it is still a prefix of what
peers saw. Simplex checks the finalizations and hashes in a log for that, as CometBFT did. The cut still admits a loss, since one lying survivor could hide a block.

**The last block.** Distant validators sign a block before it is final, so its call may be confirmed although no survivor has logged the finalization. Any cut now keeps such a block
if three logs end within it, since one of them would have any other that was certified there. The log must show a quorum's notarization of it. Before, a liar could make one up for a whole cut.

**Cost.** A signature check for each block that is read from a log.

**A skipped block.** At first the earliest source that had signed a block was believed, even if another's log proved a later notarization at that height. Now only the block with the latest notarization in any log is kept.
Had a quorum signed another, every later notarization would lead to that one.

What is left cannot be told from the sources. Let two honest survivors be cut off. In one history the third and the four lost seats sign X, which is confirmed. In the other X is skipped, those five certify Y, and the third
hands in its log from before that. The sources are the same, so a rule that keeps X in the first keeps it in the second. A receipt of Y, or a peer's folder, shows the difference, and `recover` takes both.
The levelling may not name every deal in which X and Y differ as split. That was not changed. `TestALiarAmongThreeSurvivorsPassesOffNoSkippedBlock` is expected to fail.

**The limit of 1,365 blocks.** A cut's header has room for that many digests. An archive now syncs after 1,024 blocks however late its checkpoint is, which leaves a few hundred for blocks that were
logged and not yet executed. Survivors that have all lost their archives can have more. A cut keeps them all and lists the last 1,365. For an older one, its anchor stands in for the certificate.
That trusts the cut's signers no further, since they could have listed any header. Anchors stand in for nothing if the list has room left.

We first left the older blocks out of the history. That gap took the anchors from all earlier blocks of the epoch, so the limit had to stay whenever a source had those.
Both SDKs, a validator that copies history, and a later `recover` now take the anchor. A client of e06120f6 refuses the receipts of those older blocks, and the judge in `tools/promises` knows only listed ones.

**Test.** `TestThreeSurvivorsKeepBlocksWhoseCertificatesAreLost`, `TestThreeSurvivorsKeepABlockThatWasSignedBeforeItWasFinal`, `TestALogProvesItsBlocksFinal`,
`TestNoSurvivorIsBelievedAgainstALaterNotarization`, `TestSurvivorsWithoutArchivesKeepMoreBlocksThanACutCanList`,
`TestCutVectors`, `TestAPowerCutTakesFewerCertificatesThanACutCanStandInFor`, `tools/faults/four-lost-disks.sh`, and `four_lost_disks` in `tools/promises/hosts.sh`.
With the last block left out, `tools/faults/far-survivors-lose-last-block.sh` lost or split nine confirmed deals in its fourth cut.
`TestTwoLiarsChangeNothingInWhatThreeSurvivorsRecover` searches what two operators can hand in. It takes `-loss-seeds`, and finds a made-up block or state if the check of either is taken out.

**What no cut can keep.** A receipt or a peer's certificate proves that a block was made, but has only hashes of it, and the state cannot be carried through a block without its payload.
So a block that no folder, farewell or backup has is lost, with all after it. `recover` names such evidence as `BLOCKS ARE MISSING`.
