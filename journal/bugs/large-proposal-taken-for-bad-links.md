# An honest leader resigned because its large proposals took time to send

**Found by** the simulator, in seed 2400 of `TestWholeValidatorsAcrossASwitch` with bursts.

**How it showed.** Under a burst on uplinks of 100 Mbit/s, a leader gave up the lead because "its links lose or hold up packets".

**Cause.** Followers report a proposal that comes after another follower's vote for it. The quorum is sent its copies first, so a large proposal always comes late to the last two
seats. They and one liar make f + 1.

**Fix.** A follower takes off the time that the proposal's copies need on the slowest uplink that is allowed.

**Cost.** Where proposals are large, this sign shows uncounted loss only once that delays them by more than their sending.

**Test.** `TestALargeProposalsOwnSendingIsNoFaultOfTheLinks`.
