# `batch` said that lines had been sent when they had not

**Found by** a model that tested the fixes to `batch`, with `prefix-claims-same-lines` and `batch-exit-1-with-lines-unsent`. Neither was released.

**How it showed.** A file of other payees under an old prefix was rightly refused, but told that an earlier run had "sent these same lines". The manual also said that the exit code 1
meant that every line had its outcome, and advised `--reuse-prefix`, though a full disk gives 1 as well.

**Cause.** The check asked only whether the prefix had an end mark, and not whose that was. The manual gave one meaning of a general code.

**Fix.** The message says that the lines were the same, were others, or can no longer be told. The manual and the help say that 1 is any other failure.

**Test.** `testANameBelongsToOneRun` in `cli`. A run now looks for the end only once the first mark is known to be its own.
