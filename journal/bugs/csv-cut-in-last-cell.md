# A CSV file that was cut inside its last cell was paid

**Found by.** A tester of e06120f6.

**How it showed.** A file lost its last two bytes. Its count and sum were right, so `batch` paid `inst02:1` in place of `inst02:12`.

**Cause.** No figure covers the last cell, unless that is summed.

**Fix.** CSV must end in a line break, unless its last cell is summed or skipped. A closing quote is no end, since it may be half of a doubled one.

**Cost.** A whole file with no last line break is refused until one is added.

**Test.** `TestAFileThatIsCutAnywhereSendsNoOtherCalls`.
