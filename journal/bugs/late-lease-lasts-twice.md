# A missing root's shared lock lasted for up to twice the deadline

**Found by** a model that recorded requests under faults.

**How it showed.** A tree with a deadline of 30 s first reached a ledger after 18 s, read a rate, and lost its root. The rate could not be written until 18 s after the
deadline, and not 2 s.

**Cause.** So that a leap of its clocks ends no lease early, a participant also waits until the deadline has passed by its active time. It counted the whole deadline
from when the tree arrived. Its question to the root about an overdue tree was as late.

**Fix.** From format 4 each call says how much of the tree's time has passed, by the root's clock and then by the active time of each ledger on the way. The participant takes
that off. Its own clock cannot be used for this, since that is what it guards against. A caller that overstates the time removes only this second guard, for its own tree.
The time that the calls themselves spend on the way down is still not counted.

**Test.** `TestALeaseEndsOnTimeThoughTheTreeCameLate` in `internal/ledger`.
