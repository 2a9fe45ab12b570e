# A witness answered with an older block than it had

**Found by** a tester, with `tools/faults/running-shipper-misses-put-back.sh`, and by [the search of disasters](../two-histories.md#the-search), which had excused it.

**How it showed.** Seats were put back to images, their shipper answered, and the ledger confirmed calls on a second history. At most the shipper warned.

**Cause.** A shipper gave one certificate, which it read once at its own start, for the epoch of its own checkpoint. That was too old in three cases.

| the shipper | its answer |
| --- | --- |
| had kept running | the backup's end as it was long before |
| was in another epoch than the seats | a certificate that they already had, or could not check |
| could not read the end, after a change of a public `backup_key` or through damage | any earlier one that it could read |

An observer with no backup said nothing at all.

**Fix.** Every validator and observer answers a starting one with its latest certificate, after the handovers that the asker lacks. It is asked again until it has seen a new block,
since it may still be replaying. A shipper reads the end of each epoch from its own on, and has not answered until that leads to its last tip, or its archive has that block.
The asker follows the handovers that it is shown, so it holds the latest block against its own before it has replayed them.

**Tests.** `TestAnObserverThatOutlivesAPutBackStopsTheLedger`, `TestABackupStopsALedgerThoughItsShippersImageIsAnEpochOlderThanTheSeats`, and in `shipment`,
`TestABackupWhoseEndCannotBeReadHasNotAnswered` and `TestAnOlderTipDoesNotAnswerForAHandoverThatANewPublicKeyHides`. The search no longer stops a ledger on a mere warning.

The stricter rule showed that an earlier secret key in `backup_key` did not open the tips that had been written under it, so the shipper's advice to add that key did not help.
Now it does (`TestAnEarlierSecretKeyOpensWhatWasStoredForItsWriters`).

**Wrong guess.** A seat that outlives the put-back seemed to need the same stop. It gives the others their lost blocks from its log, and nothing is lost.
