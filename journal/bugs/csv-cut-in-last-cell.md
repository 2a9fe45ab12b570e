# A CSV file that was cut inside its last cell was paid
<<<<<<< main

**Found by.** A tester of e06120f6.
||||||| base
# A CSV file that is cut inside its last cell is paid

This is open.
=======
>>>>>>> theirs

**How it showed.** A file lost its last two bytes. Its count and sum were right, so `batch` paid `inst02:1` in place of `inst02:12`.

**Cause.** No figure covers the last cell, unless that is summed.

<<<<<<< main
**Fix.** CSV must end in a line break, unless its last cell is summed or skipped. A closing quote is no end, since it may be half of a doubled one.
||||||| base
**Options.** The one exact rule refuses a file with no last line break, unless its last cell is summed, skipped or quoted. That also refuses those honest files, until a line break is added.
=======
**Fix.** A file whose last row has no line break is refused, with the text of its last cell, unless that cell is summed, skipped or quoted. At a terminal the question shows the cell instead.
We first left this open, because the rule also stops honest files until a line break is added. But such a file is truly ambiguous, and a message costs less than a payment to the wrong account.
>>>>>>> theirs

<<<<<<< main
**Cost.** A whole file with no last line break is refused until one is added.

**Test.** `TestAFileThatIsCutAnywhereSendsNoOtherCalls`.
||||||| base
**Test.** `TestAFileThatIsCutInItsLastCellIsNotSent` in `internal/ops/batch`, which is expected to fail.
=======
**Test.** `TestAFileThatIsCutInItsLastCellIsNotSent` in `internal/ops/batch` cuts five files at every byte.
>>>>>>> theirs
