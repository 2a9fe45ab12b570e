# A refused deal kept its lock until after its deadline

**Found by** a model that followed up earlier leads in the ledger's rules.

**How it showed.** A root refused a deal while its stream to a participant was jammed. Both were soon healthy again, but the participant kept the deal's exclusive
lock until 7 s after the deadline, which can be ten minutes.

**Cause.** A jammed stream dropped aborts, and left them to the participant's question after the deadline. It also dropped votes, notices and failures, so a
root could keep its own holds until the deadline in the same way.

**Fix.** From format 4 a ledger remembers that it has withheld something, and says so in one flag when the jam ends. The receiver fails the trees that need the
sender, and asks about all the sender's trees that it has. The sender first names any part of its own that the root has not heard of. Keeping the messages
themselves was rejected, since a peer that never acknowledges could then grow that list as it once grew the stream.

**Cost.** A tree that is undecided between the two ledgers just when a jam ends is refused as `unavailable`, even if nothing of its own was lost. It can be retried.

**Tests.** `jam_test.go` in `internal/ledger` has a case for an abort, a vote, a failure, a refused call and an unknown part.
