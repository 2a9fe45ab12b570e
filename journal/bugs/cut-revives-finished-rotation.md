# A cut promised a seat again to a validator that had been removed

**Found by** a tester, in our own unreleased fix that lets a rotation outlive a cut.

**How it showed.** The backup had a new seat waiting. In lost blocks its newcomer took it and was removed. After the cut, the seat waited for that node again.

**Cause.** The cut compared only the kept set with the last one, and passed over the handovers between them.

**Fix.** A rotation ends if one of the cut's handovers has seated its newcomer. It costs nothing.

**Tests.** `TestACutLetsNoNodeBackThatTookASeatAndLostIt` and `tools/faults/cut-revives-finished-rotation.sh`.
