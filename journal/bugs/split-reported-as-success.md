# A guess passed for a safe step, and a split for a success

**Found by** a model that tried the known issues on real processes.

**How it showed.** With no evidence, `propose settle` offered an abort as the only right decision. When the root returned with a commit, `call`, `batch` and
`status` exited with 0, the gateway answered 200, and `verify` and `events` said only "committed".

**Cause.** The table of decisions took no evidence for an abort. The clients treated a split as a commit whose wait had been cut short, and the history had no word of it.

**Fix.** An abort is a guess, which `propose` and each `approve` must consent to, and which the ledger refuses unless it was signed as one. A split is
an outcome and a kind of error of its own, with the exit code 8 and the status 424. The root adds an event to the history. A second outcome was rejected for that, since
an older program would book the deal twice.

**Test.** `TestSettlingTheTreesOfARootThatIsGone`, `TestTheWaitAfterACommitEndsWithoutTheNotice`, and the tests of a split in the TypeScript SDK, `batch` and the gateway.

**Cost.** A receipt that was saved before the split still says "committed", as does the earlier line of the history. Splits of format 3 have no event.
