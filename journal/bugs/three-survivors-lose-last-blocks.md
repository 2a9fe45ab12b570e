# Three honest survivors lost blocks that were in their logs

**Found by** a tester of e06120f6.

**How it showed.** Four lost disks of seven need a cut that admits a loss, and that kept only blocks whose certificates survived. Certificates are not synced, so a power cut
undid confirmed calls that the release before had kept.

**Cause.** Only a whole cut could stand in for a certificate.

**Fix.** One of any three survivors has signed each certified block, and logged it first. A cut now keeps every block that some log proves final, so it is still a prefix of what
peers saw. Simplex checks the finalizations and hashes in a log for that, as CometBFT did. The cut still admits a loss, since one lying survivor could hide a block.

**The last block.** Distant validators sign a block before it is final, so its call may be confirmed although no survivor has logged the finalization. Any cut now keeps such a block
if three logs end within it, since one of them would have any other that was certified there. The log must show a quorum's notarization of it. Before, a liar could make one up for a whole cut.

**Cost.** A signature check for each block that is read from a log. If one of only three survivors lies, it can pass off a notarized block that was skipped for the one that was certified in its place.
Peers would not name the difference as split.

**The limit of 1,365 blocks.** A cut's header has room for that many digests. An archive now syncs after 1,024 blocks however late its checkpoint is, which leaves a few hundred for blocks that were
logged and not yet executed. Survivors that have all lost their archives, or that were all further behind, can still reach the limit, and `recover` then says so. Two ways past it were weighed and not built.
Keeping the older blocks as a gap in the history would leave the whole epoch without anchors. Letting an anchor stand in for the list changes what both SDKs accept as a receipt.

**Test.** `TestThreeSurvivorsKeepBlocksWhoseCertificatesAreLost`, `TestThreeSurvivorsKeepABlockThatWasSignedBeforeItWasFinal`, `TestALogProvesItsBlocksFinal`,
`TestAPowerCutTakesFewerCertificatesThanACutCanStandInFor`, `tools/faults/four-lost-disks.sh`, and `four_lost_disks` in `tools/promises/hosts.sh`.
With the last block left out, `tools/faults/far-survivors-lose-last-block.sh` lost or split nine confirmed deals in its fourth cut.
`TestTwoLiarsChangeNothingInWhatThreeSurvivorsRecover` searches what two operators can hand in. It takes `-loss-seeds`, and finds a made-up block or state if the check of either is taken out.

**What no cut can keep.** A receipt or a peer's certificate proves that a block was made, but has only hashes of it, and the state cannot be carried through a block without its payload.
So a block that no folder, farewell or backup has is lost, with all after it. `recover` names such evidence as `BLOCKS ARE MISSING`.
