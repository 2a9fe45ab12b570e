# A proposal beside a switch of format was dropped in silence

**Found by** 6 of 10,000 fresh seeds of `TestWholeValidatorsAcrossASwitch`, from 700001. It was never shown on real processes.

**How it showed.** A validator took a proposal, and no block had it in time.

**Cause.** In all six, the simulated client reached a validator that was a block behind, and so had not yet executed the switch or the proposal
before. The real API would have declined it, but the simulator's stand-in did not. That exposed two real faults.

- In four seeds the validator later dropped the proposal as outdated, and told nobody. A call whose key was replaced while it waited went the same way.
  The SDKs send an overdue request again, but a plain client of the API waited in vain.
- In 700354 and 703200 the leader was behind too, and threw the forwarded proposal away. The follower showed it again only after its patience.
  Our first reading had missed this one.

**Fix.** The block path judges a proposal by its own last block before it takes it. Whoever waits for a request that is dropped is told to send
it again, and then learns the cause. A validator judges a forwarded proposal again once it has reached the sender's height.

**Tests.** `TestAProposalBesideASwitchIsRefusedOrOrdered`, `TestASenderIsToldOfARequestThatIsDropped` and `TestACallWhoseKeyIsReplacedOnItsWayIsNotMissed`.
