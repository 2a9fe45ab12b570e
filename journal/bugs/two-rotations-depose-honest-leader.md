# An honest leader was replaced after two quick rotations, with two liars

**Found by** `make soak`, in seed 7372 of the first 10,000 with whole validators. It has not been shown on real processes.

**How it showed.** Two seats lied, and two others were rotated within half a second. Just after the second handover, the seats followed another leader, though theirs was honest
and no machine or link had failed. Nothing was lost.

**Causes.** Three seeds were pinned in turn, as changes shifted them. [The work that was set aside](../bringing-back.md) printed every message of each, and they were not one bug.

| seed | cause | fix |
| --- | --- | --- |
| 7372 and 951 | The newcomer dropped its epoch's first proposal, which came early. A liar helped to notarize that block and would not finalize it, so the newcomer's vote was needed. It asked a liar for the block, and waited a whole timeout | A validator asks the leader at once for a block whose notarization the leader has sent |
| none | The newcomer asked the leader for the old epoch's last block a moment too soon, and then went round the seats, liars first | It asks the leader again as soon as that speaks in the next epoch |
| 8649 | A new leader's first proposal was lost, and the engine ordered empty blocks. Those did not count as having taken its place, so its inputs waited until followers complained | The engine says at which height it proposes, and any other block there shows the loss |

**Cost.** A lying leader can leave one such request unanswered in its term, which delays the asker by a third of a timeout.

**Tests.** `tenure_test.go` in package `fleet` scripts the liars of the first two causes, and `TestAProposalWhoseHeightAnEmptyBlockTakesIsMadeAgainAtOnce` has the third.
Seed 8649 is still run, but it passed before its cause was fixed, so it shows nothing by itself.
