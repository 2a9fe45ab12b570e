# `batch` took a passing `too_old` for a final one

**Found by** a tester of 2df453c6.

**How it showed.** A cut ledger awaited `propose reconciled`. `batch` said that another run would change nothing, and a run after that proposal paid the line. It also called a new prefix used.

**Cause.** Both messages were older than that use of `too_old`.

**Fix.** Both name the two cases, and `health` tells them apart. The outcome itself cannot, since released clients take a fault in it for a rejection.

**Cost.** None.

**Tests.** `tools/faults/batch-calls-paused-ids-final.sh`, and the prefix's message in `cli/refounding_test.go`.
