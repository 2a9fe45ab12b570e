# Machines that were put back with their marks went on beside a newer backup

**Found by** a tester of e06120f6, as a limit that the documents stated.

**How it showed.** A ledger with no peer began a second history, and an id committed twice, although its shipped backup had the lost blocks.

**Cause.** Only other ledgers were asked.

**Fix.** A shipper reads the last certificate of its epoch from its shelf at each start, and shows it to every seat. They treat it as one from a peer, and stop once their own blocks contradict it.
Only a quorum's signature is believed, so storage cannot stop a sound ledger. Marking only the shipper as stale would not do, since the other six are a quorum.

**Cost.** One object is read at each start.

**What cannot be done.** Such machines have the same bytes as restarted ones, so without a witness no rule can tell. To wait for a witness would let storage that is down keep a sound ledger from starting.
So the ledger may confirm calls until the witness has answered and it has made one block.

**Test.** `TestOneBackupStopsALedgerThatIsPutBackWithItsMarks`, and `tools/faults/machines-put-back-with-marks.sh`.
