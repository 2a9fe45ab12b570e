# A cut dropped an enacted rotation

**Found by** a tester of e06120f6.

**How it showed.** The ledger was cut while a rotation waited for its newcomer. The validator that had been voted out kept its seat, and `health` passed.

**Cause.** `EnterCut` cleared the waiting rotation, as a handover does.

**Fix.** In format 6 a replacement, an added seat or a removal goes on waiting, unless the cut has unseated the leaver itself. A cut that would keep the leaver and
make the rotation impossible is neither drafted nor signed. Every new cut is of format 6.

**Cost.** None.

**Test.** `TestAnEnactedRotationOutlivesACut` and `TestNoCutKeepsAValidatorThatWasVotedOut`.
