# A ledger that let a root back while its clocks were ahead went on refusing that root

**Found by** a model that tested the operator's tools. The fault was in our [new settlement](../settlements.md), and was never released.

**How it showed.** Three clocks were an hour ahead while `propose ledger` was enacted, and were then put right. Every tree of that root was refused for the rest of the hour.
The new test showed the reverse as well: a ledger that was put right first, and then let the root back, voted for a tree that it might have disowned to a settlement.

**Cause.** A ledger refuses the trees whose leases had ended when it let their root in. That time never went back, and took no account of an earlier, wrong one.

**Fix.** A lease must now have ended by the present time as well. A root that was let in at or after a setback has every tree refused that may have begun before it.
The first attempt set the time of admission back instead. A model that read it saw that clocks which fell behind would lower it for good, and a test confirmed that.

**Test.** `TestClocksThatWereAheadAdmitNoOldTreeAndKeepOutNoNewOne` and `TestClocksThatWereBehindAdmitNoOldTree` in `internal/ledger`.

**Cost.** That root's trees are refused for 30 s after the clocks are put right, which is how far ahead a tree's start may be.
