# `batch` took a contract's code `too_old` for the ledger's

**Found by** a model that tested the clients.

**How it showed.** A contract rejected a stale invoice with its own code, `too_old`. The run never ended its prefix, so next month's equal file was reported as committed
and was not paid. With a refused line as well, the prefix was ended although the command asked for another run.

**Cause.** The count of lines that are unknown for good went by the code alone. `call` gave its advice in the same way.

**Fix.** Both also look at the kind of the outcome. We read every other test of a code in both SDKs: each looks at the kind or the cause, or is of an answer that no contract gives.

**Test.** `testAContractsCodeIsNotTakenForTheLedgers` in `cli`'s `TestWaysIn`.

**Cost.** None.
