# An honest leader was replaced after two quick rotations, with two liars

**Found by** `make soak`, in seed 7372 of the first 10,000 with whole validators. It has not been shown on real processes.

**How it showed.** Two seats lied, and two others were rotated within half a second. Just after the second handover, the seats followed another leader, though theirs was honest
and no machine or link had failed. Nothing was lost.

**Causes.** Three seeds had been pinned in turn, as changes shifted them. We checked out each one's commit, and printed every message of the engines. They were not one bug.

| seed | cause | fix |
| --- | --- | --- |
| 7372 at d712f981, and 951 at 73b8001e | The newcomer dropped the first proposal of its epoch, which came while it was still in the old one. A liar helped to notarize that block, and would not finalize it, so the newcomer's vote was needed. The newcomer asked a liar for the block, and waited a whole timeout for the answer. | A validator asks the leader, at once, for a block whose notarization the leader has sent. |
| found by the new test | The newcomer asked the leader for the epoch's last block a moment too soon, and then went round the seats, liars first. | It asks the leader again as soon as that speaks in the next epoch. It also no longer waits a gap for blocks that nobody sends it unasked. |
| 8649 at e06120f6 | That ledger had no rotation at all. A new leader's first proposal was lost with its slot, and the engine ordered empty blocks. Those did not count as having taken its place, so the leader offered its inputs again only after five patiences, which is just when followers complain. | The engine says at which height it proposes, and any other block there shows the loss. |

Our first form of the first fix asked the leader for every such block. `TestLiarsCannotKeepAValidatorWaitingForBlocks` then failed, since a lying leader ignored each request. A leader that has
left one unanswered is not asked first again in its term.

**Tests.** `TestAnHonestLeaderStaysThroughTwoQuickRotations` now scripts the liars, and 6 of its 8 worlds fail without the first two fixes.
`TestAProposalWhoseHeightAnEmptyBlockTakesIsMadeAgainAtOnce` covers the third.
