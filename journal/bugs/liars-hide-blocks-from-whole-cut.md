# Two liars could hide a revocation from a whole cut

**Found by** a tester of e06120f6.

**How it showed.** The documents stated it as a limit. A whole cut barred no retired key, and `accept` gave no advice, so a hidden change of key was undone in silence.

**Cause.** A cut's four signers and a block's five may share only the two liars.

**Fix.** It cannot be proved that a cut is whole. Let the two liars and three seats that are then lost certify a block which the other two never see. The liars
show their folders from before it. Every source is then as it would be had the block never been. A proof takes five signers with their last votes, and those need no cut.
So nothing now relies on the word: in format 6 a ledger takes its peers' revocations after every cut, and `accept` always says to verify receipts. As before, a whole
cut stays closed if any peer has seen a later block. `health` at first still said "with nothing missing", and now says whose word that is.

**Cost.** After a whole cut too, a key that a peer has retired is barred until a proposal names its member again.

**Test.** `TestACutRevivesNoKeyThatAPeerHasRetired`. `TestTwoLiarsHideNoBlockFromAWholeCut` runs the case above.

**Later.** From format 7 [no cut claims to be whole](../two-histories.md), so that test passes.
