# After a cut, a version number went to another source

**Found by** a tester of e06120f6.

**How it showed.** Parties signed for version 2. A cut lost its activation, the next source was numbered 2 again, and the draft ran on it.

**Cause.** The numbers that are taken are part of the state that a cut puts back.

**Fix.** A cut that admits a loss leaves a gap in every contract's numbers, of 1,000 times the cut's own number, and `propose contract` counts on from there.
Binding a digest of the source would need no gap, but would not protect the drafts of programs that bind a number.

**Cost.** A lost source comes back under a new number, so its drafts must be prepared again. A lost version whose number was chosen beyond the gap is not protected from the same choice.

**Test.** `TestANumberThatACutMayHaveLostIsNotGivenToAnotherSource`, and `tools/faults/cut-reuses-version-number.sh`.
