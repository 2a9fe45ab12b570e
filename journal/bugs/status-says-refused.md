# `status` said "refused" of a call that had committed

**Found by** a model that tested the clients.

**How it showed.** With the ledger down, `status --timeout 0` gave up after 10 s with the exit code 4.

**Cause.** A refused question passed for a refused call, and the client gives a question ten seconds if there is no deadline.

**Fix.** A question about a call that fails is "not known", in `status`, `trace` and the `inbox` commands. A timeout of 0 is a deadline a century ahead, in every command.

**Test.** `testSilenceIsNoVerdict` in `cli`.
