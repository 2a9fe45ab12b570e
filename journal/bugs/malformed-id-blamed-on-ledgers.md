# A search for a malformed id blamed the ledgers

**Found by** a model that tested the clients.

**How it showed.** `trace 'INV 17'` and the explorer's search said that no ledger had answered, and that the call may have committed.

**Cause.** The search took the client's own refusal to ask for each ledger's silence.

**Fix.** It checks the id and the submitters' names first, and says what is wrong with them. `trace` then exits with 2.

**Test.** `TestTraceLeavesNoLedgerOutInSilence` in `cli`.

**Cost.** None.
