# Founding again forgot an unlisted period

**Found by** a model that read format 6, before its release.

**How it showed.** A root lost a sale in a cut, and opened without the peer that had applied it. It answered `too_old` to that id. A ledger that was founded on its export ran the id again. This was shown in Go tests, and not on processes.

**Cause.** The export listed only the ids of which the ledger had a record, or which it had forgotten by age.

**Fix.** `#used/uuids-until` covers every unlisted period. Other ids cannot be listed. So the export has a line `#used/unreconciled:PEER` for each period that is not reconciled, and for each peer that a closed ledger has yet to hear.
A first state with such a line is refused, with the advice to put the ids that members find in its place.

**Way not taken.** The new ledger could refuse undated ids until `propose reconciled`. But a first state cannot change, so the ids that members found could no longer be barred.

**Cost.** Operators edit the export. An id that members overlook runs again, as it does after `propose reconciled`.

**Tests.** `TestNoUUIDOfAnUnlistedPeriodRunsOnALedgerThatIsFoundedAgain` and `TestNoLedgerIsFoundedOnAnExportThatMayLackLostIDs`.
