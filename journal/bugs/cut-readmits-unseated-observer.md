# A cut made an observer again of a node that had taken a seat and lost it

**Found by** a tester. e06120f6 has it too.

**How it showed.** An observer got a seat and was rotated out, both in lost blocks. After the cut, `describe` listed it as an observer.

**Cause.** A handover took the observer off the list without noting that in the deposit, and a cut dropped only the observers in its own set.

**Fix.** A cut drops each observer that any of its handovers has seated, and a handover notes the end of an observer's place in the deposit. That costs one more deposit.

**Tests.** `TestACutLetsNoNodeBackThatTookASeatAndLostIt` and `tools/faults/cut-readmits-unseated-observer.sh`.
