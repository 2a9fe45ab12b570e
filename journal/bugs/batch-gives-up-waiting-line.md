# `batch` gave up a line that only waited for a port

**Found by** a tester of 8ef39ab1, with `batch-gives-up-waiting-line.sh`. It said that no run would pay the line, and the next run did.

**Cause.** A call that waits is answered `too_old`, which `batch` and `call` took to be final.

**Fix.** Such a line counts as open, and such a name as not known yet. Both commands give the ledger's reason, and say to send the same again.

**Cost.** None.

**Tests.** `TestALineOrANameThatWaitsForAPortIsNotGivenUp`.
