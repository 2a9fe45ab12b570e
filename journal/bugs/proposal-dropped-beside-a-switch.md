# A proposal beside a switch of format was dropped in silence

**Found by** 6 of 10,000 fresh seeds of `TestWholeValidatorsAcrossASwitch`, from 700001. It was never shown on real processes.

**How it showed.** A validator took a proposal, and no block had it in time.

**Cause.** The client had reached a validator that was a block behind. That validator later dropped the proposal as outdated and told nobody, as it did a call whose key had been replaced.
The SDKs send an overdue request again, but a plain client of the API waited in vain. A leader that was behind also threw a forwarded proposal away.

**Fix.** The block path judges a proposal by its own last block before it takes it. Whoever waits for a request that is dropped is told to send it again, and then learns the cause.
A validator judges a forwarded proposal again once it has reached the sender's height.

**Cost.** A validator keeps one early offer for each seat.

**Test.** `TestAProposalBesideASwitchIsRefusedOrOrdered`, `TestASenderIsToldOfARequestThatIsDropped` and `TestACallWhoseKeyIsReplacedOnItsWayIsNotMissed`.
