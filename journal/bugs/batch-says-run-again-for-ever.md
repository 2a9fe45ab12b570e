# `batch` said to run again when that could never help

**Found** by a tester of 356aa418, with `batch-says-run-again-for-ever.sh`. A paired key's file exited with 5 on every run.

**Cause.** Every error of the client during the checks was taken for a missing answer.

**Fix.** A request that is turned down as `unauthorized` or `invalid` ends the run with 2. The message says to keep the file and its name, since an earlier run may have paid some of it. It costs nothing.

**Test.** `TestEveryRunOfAFileEnds`.
