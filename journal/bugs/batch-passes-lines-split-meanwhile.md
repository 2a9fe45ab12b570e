# A long batch passed lines that were split while it ran

**Found by** a tester. A participant was cut and reopened during a run, which split 20 lines that had been reported as applied. The run exited with 0.

**Cause.** At its end a run looked only for cuts of its roots, which a client must accept. It hears nothing of a participant's.

**Fix.** Before its last mark, a run asks for the status of every line that has committed, a thousand to a query. That costs a block for a small file, and has not been timed for a large one.

**Tests.** `TestARunFailsIfALineWasSplitAfterItWasReported`, and `tools/faults/batch-passes-lines-split-meanwhile.sh`.
