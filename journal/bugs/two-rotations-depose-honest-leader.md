# An honest leader was replaced after two quick rotations, with two liars

**Found by** `make soak`, in seed 7372 of the first 10,000 with whole validators. It has not been shown on real processes.

**How it showed.** Two seats lied, and two others were rotated within half a second. Just after the second handover, the seats followed another leader, though theirs was honest
and no machine or link had failed. Nothing was lost.

<<<<<<< main
**Causes.** Three seeds were pinned in turn, as changes shifted them. [The work that was set aside](../set-aside-work.md) printed every message of each, and they were not one bug.
||||||| base
**Cause.** It is not known. It resembles [a newcomer that waits for a withheld certificate](newcomer-waits-for-withheld-certificate.md), but no liar had led for over a second.
With the check on leaders left out, the seed passes every other check, so the ledger recovers and loses nothing.
=======
**Causes.** Three seeds had been pinned in turn, as changes shifted them. We checked out each one's commit, and printed every message of the engines. They were not one bug.
>>>>>>> theirs

| seed | cause | fix |
| --- | --- | --- |
<<<<<<< main
| 7372 and 951 | The newcomer dropped its epoch's first proposal, which came early. A liar helped to notarize that block and would not finalize it, so the newcomer's vote was needed. It asked a liar for the block, and waited a whole timeout | A validator asks the leader at once for a block whose notarization the leader has sent |
| none | The newcomer asked the leader for the old epoch's last block a moment too soon, and then went round the seats, liars first | It asks the leader again as soon as that speaks in the next epoch |
| 8649 | A new leader's first proposal was lost, and the engine ordered empty blocks. Those did not count as having taken its place, so its inputs waited until followers complained | The engine says at which height it proposes, and any other block there shows the loss |
||||||| base
It showed again in 1 of 1,000 seeds that have only liars and rotations. There no validator had complained of the leader: the engines timed out
together, 0.28 s after the block that ended an epoch, with no block in between.
=======
| 7372 at d712f981, and 951 at 73b8001e | The newcomer dropped the first proposal of its epoch, which came while it was still in the old one. A liar helped to notarize that block, and would not finalize it, so the newcomer's vote was needed. The newcomer asked a liar for the block, and waited a whole timeout for the answer. | A validator asks the leader, at once, for a block whose notarization the leader has sent. |
| found by the new test | The newcomer asked the leader for the epoch's last block a moment too soon, and then went round the seats, liars first. | It asks the leader again as soon as that speaks in the next epoch. It also no longer waits a gap for blocks that nobody sends it unasked. |
| 8649 at e06120f6 | That ledger had no rotation at all. A new leader's first proposal was lost with its slot, and the engine ordered empty blocks. Those did not count as having taken its place, so the leader offered its inputs again only after five patiences, which is just when followers complain. | The engine says at which height it proposes, and any other block there shows the loss. |
>>>>>>> theirs

<<<<<<< main
**Cost.** A lying leader can leave one such request unanswered in its term, which delays the asker by a third of a timeout.
||||||| base
**Why it is open.** No fix was tried.
=======
Our first form of the first fix asked the leader for every such block. `TestLiarsCannotKeepAValidatorWaitingForBlocks` then failed, since a lying leader ignored each request. A leader that has
left one unanswered is not asked first again in its term.
>>>>>>> theirs

<<<<<<< main
**Tests.** `tenure_test.go` in package `fleet` scripts the liars of the first two causes, and `TestAProposalWhoseHeightAnEmptyBlockTakesIsMadeAgainAtOnce` has the third.
Seed 8649 is still run, but it passed before its cause was fixed, so it shows nothing by itself.
||||||| base
**Test.** `TestAnHonestLeaderStaysThroughTwoQuickRotations` pins that seed, and is expected to fail.
=======
**Tests.** `TestAnHonestLeaderStaysThroughTwoQuickRotations` now scripts the liars, and 6 of its 8 worlds fail without the first two fixes.
`TestAProposalWhoseHeightAnEmptyBlockTakesIsMadeAgainAtOnce` covers the third.
>>>>>>> theirs
