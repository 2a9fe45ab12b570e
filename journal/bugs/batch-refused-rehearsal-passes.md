# A file that never passed its rehearsal was sent

**Found by** a model that tested the clients (also `batch-wrong-version-uses-up-ids`).

**How it showed.** On a full ledger, or with the wrong `--contract-version`, every line was sent and rejected, which used up its id.

**Cause.** The check looked for a few known faults, and took anything else for a pass. It made one attempt.

**Fix.** A rehearsal passes only if its outcome shows that the method ran. Any other refusal is retried, and one that lasts ends the run with nothing sent.

**Test.** `TestARehearsalPassesOnlyIfItReachedTheMethod` in `internal/ops/batch`, and `testABatchWithFailures` in `cli`.

**A failed attempt.** At first every refused rehearsal was retried. A line that needed an expelled ledger then used up the run's timeout in the check, and the
other lines were never sent.
