# A proposal beside a switch of format was dropped in silence

**Found by** 6 of 10,000 fresh seeds of `TestWholeValidatorsAcrossASwitch`, from 700001. It was never shown on real processes.

**How it showed.** A validator took a proposal, and no block had it in time.

<<<<<<< main
**Cause.** The client had reached a validator that was a block behind. That validator later dropped the proposal as outdated and told nobody, as it did a call whose key had been replaced.
The SDKs send an overdue request again, but a plain client of the API waited in vain. A leader that was behind also threw a forwarded proposal away.
||||||| base
**Cause, as read.** A validator drops a waiting request that it would no longer take from a peer (`blockpath/requests.go`), and tells nobody. That goes for a switch while it cannot
reach a seat, and for a proposal of format 5 while it has not switched yet. The simulator's stand-in for the API makes neither check, so some of these may be refusals that a real
client would get at once. That has not been confirmed.
=======
**Cause.** In all six, the simulated client reached a validator that was a block behind, and so had not yet executed the switch or the proposal
before. The real API would have declined it, but the simulator's stand-in did not. That exposed two real faults.
>>>>>>> theirs

<<<<<<< main
**Fix.** The block path judges a proposal by its own last block before it takes it. Whoever waits for a request that is dropped is told to send it again, and then learns the cause.
A validator judges a forwarded proposal again once it has reached the sender's height.
||||||| base
**What to do.** If `enact` times out, run it again. A proposal is enacted at most once.
=======
- In four seeds the validator later dropped the proposal as outdated, and told nobody. A call whose key was replaced while it waited went the same way.
  The SDKs send an overdue request again, but a plain client of the API waited in vain.
- In 700354 and 703200 the leader was behind too, and threw the forwarded proposal away. The follower showed it again only after its patience.
  Our first reading had missed this one.
>>>>>>> theirs

<<<<<<< main
**Cost.** A validator keeps one early offer for each seat.

**Test.** `TestAProposalBesideASwitchIsRefusedOrOrdered`, `TestASenderIsToldOfARequestThatIsDropped` and `TestACallWhoseKeyIsReplacedOnItsWayIsNotMissed`.
||||||| base
**Test.** `TestAProposalBesideASwitchIsOrdered` pins two seeds, and is expected to fail.
=======
**Fix.** The block path judges a proposal by its own last block before it takes it. Whoever waits for a request that is dropped is told to send
it again, and then learns the cause. A validator judges a forwarded proposal again once it has reached the sender's height.

**Tests.** `TestAProposalBesideASwitchIsRefusedOrOrdered`, `TestASenderIsToldOfARequestThatIsDropped` and `TestACallWhoseKeyIsReplacedOnItsWayIsNotMissed`.
>>>>>>> theirs
