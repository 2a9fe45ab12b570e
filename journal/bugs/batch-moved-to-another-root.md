# A batch that was moved to another root was sent again under its prefix

**Found by** a tester of 2ec11019, as a lead.

**How it showed.** A file was paid, and then sent under the same `--id-prefix` with a `--method` of another ledger. It passed the check of its prefix.

**Cause.** A run looked for the prefix's marks only on the roots of its own lines.

**Fix.** A run that finds no mark there asks every other ledger for its submitters' marks.

**Cost.** A first run makes one query for each submitter and other ledger, which thereby sees the prefix. A ledger that is down delays it by 5 s.

**What is left.** The run names a ledger that is silent and goes on, so a file that is moved while its first root is down is still paid again. Refusing would let any
ledger's outage stop the batches of all the others. [Ids of separate calls](one-id-pays-on-two-roots.md) have the same limit.

A ledger that turned the question down was at first passed over in silence, as one that never had the member. But it may have removed the member, or know it by another key,
and a file was paid twice that way with no word of it. A ledger shows nothing to a key that it does not take, so it cannot be made to tell. Naming it was not enough: a tester had the file paid again all the same.
One that has the member under another key now stops the run, since that is no outage. So a member starts no new prefix while its key has reached only some ledgers, unless it gives `--reuse-prefix`.
One that lacks the member is named like a silent one, and a removed member's marks stay unseen. Refusing there would stop every first run of a member who is not on all ledgers.
A ledger that the file's roots have expelled [stops nothing](expelled-ledger-stops-batches.md).

**Tests.** `testAPrefixBelongsToOneRun`, `TestABatchStopsAtALedgerThatHasAnotherKeyForItsSigner` and `TestABatchNamesALedgerThatTurnsDownItsQuestionAboutThePrefix` in `cli`, and `tools/faults/batch-moved-past-refused-key.sh`. `tools/faults/batch-moved-while-root-is-down.sh` is expected to fail.
