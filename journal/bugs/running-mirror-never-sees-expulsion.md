# A running mirror never saw the expulsion of a ledger that it had caught up with

**Found by** a tester of d1ddf795, who read the code. A ledger was lost with a commit on its way there, and 120,000 deals followed that one. Long after the expulsion the mirror
had none of them, and had last said that it was up to date. A restart put it right.

**Cause.** The mirror stops reading a ledger when 100,000 of its deals are held, so it did not read as far as the expulsion. It asked about a silent ledger only if it had never
caught up with it, since an idle ledger is silent too.

**Fix.** It also names and asks about a silent ledger that keeps another from being read.

**Cost.** While it is stopped in that way, it asks each other ledger for one more page of changes each second.

**Test.** `TestOutsideAMirrorSeesAnExpulsionWhoeverHasJoinedOrBeenCaughtUpWith`, and `tools/faults/running-mirror-never-sees-expulsion.sh`.
