# `verify` passed a lost receipt that it had failed before

**Found by** a tester of e06120f6.

**How it showed.** A member had not accepted a cut. `verify` learned of it and failed a lost receipt, but passed it once the validators were down.

**Cause.** A cut that was not accepted was kept only in memory. And any f + 1 servers, with no key pinned, could say that there was none.

**Fix.** Commands save such a cut in `offered/`, and `verify` goes by it unless a quorum of the seats, with their keys pinned, answers.
It is not in the checkpoint, since a cut that was signed and never entered would then stop the folder for good.

**Cost.** The gateway verifies receipts only while a quorum answers, and no longer with f + 1.

**Test.** `TestAMemberLearnsWhatACutHasLost` and `TestOnlyAQuorumCanSayThatThereIsNoObserverOrCut`.
