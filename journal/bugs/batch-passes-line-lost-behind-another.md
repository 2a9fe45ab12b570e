# `batch` saw a cut, and passed a line that it had lost

**Found by** a tester of 2df453c6.

**How it showed.** A line had ended, and waited its turn to be reported. A cut lost it. The run called it committed, and exited with 0.

**Cause.** Only calls that were still under way were checked against a cut.

**Fix.** Each outcome is checked as it is reported, and each root's newest once more at the end. If that is lost, the run exits with 5, writes no file of outcomes, and leaves its prefix open.

**Cost.** A repeat whose answer was in a lost block is not known, even if its commit stands.

**Test.** `TestABatchPassesNoLineThatACutHasLost`, and `tools/faults/batch-passes-line-lost-behind-another.sh`.
