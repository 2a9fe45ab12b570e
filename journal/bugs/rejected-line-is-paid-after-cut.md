# The advice after a cut had a rejected line paid a second time

**Found by** a tester of e06120f6.

**How it showed.** A line was rejected, and paid later under a new id. A cut lost both, and a peer kept the second. `accept` said to run each batch again, and
the first line then committed.

**Cause.** The advice overlooked that a cut undoes rejections too. No ledger can know of them afterwards, since a call that its root rejects may reach no peer.

**Fix.** `accept` and the manual say to send no rejected call again, and to withdraw such drafts, before they say to run a batch again.

**Cost.** None. A member who sends such a call all the same has it run.

**Tests.** `TestAMemberLearnsWhatACutHasLost`.
