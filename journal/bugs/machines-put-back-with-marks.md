# Machines that were put back with their marks went on beside a newer backup

**Found by** a tester of e06120f6, as a limit that the documents stated.

**How it showed.** A ledger with no peer began a second history, and an id committed twice, although its shipped backup had the lost blocks.

**Cause.** Only other ledgers were asked.

**Fix.** A shipper reads the last certificate of its epoch from its shelf at each start, and shows it to every seat. They treat it as one from a peer, and stop once their own blocks contradict it.
Only a quorum's signature is believed, so storage cannot stop a sound ledger. Marking only the shipper as stale would not do, since the other six are a quorum.

At first nobody waited for that, so calls could be confirmed meanwhile. Now each validator notes whose backups have answered, and at a start its engine hears nothing until those have answered again.
The block path then holds each block against the certificate before it signs. The wait ends at once if three seats say that the ledger is running, so a single restart does not depend on storage.

Refusing calls during the wait was weighed too. But proposals and other ledgers' calls would still be confirmed, and a leader that refused would be replaced for leaving calls out.

That wait gave up after 30 s, on the argument that storage which is gone for good is as silent as storage that will answer in a moment. The ledger then confirmed calls on a second history.
The argument assumed that nobody may be asked for one more step. It now [waits until a backup, a peer or its operators have answered](../witnesses.md#a-cold-start).

**Cost.** One object is read at each start. If a whole ledger is restarted while a shipper or its storage is down, it starts 30 s later, and needs its operators if no other witness answers.

**Tests.** `TestOneBackupStopsALedgerThatIsPutBackWithItsMarks`, `TestNoBlockThatABackupRulesOutIsCertified`, `TestStorageThatIsDownHoldsUpNoRestartAndALoneLedgerUntilItsOperatorsVouch`, `TestOnlyAnAnswerEndsTheWaitForBackups`,
`tools/faults/machines-put-back-with-marks.sh` and `tools/faults/blackout-needs-one-witness.sh`.
