# A later ledger whose genesis was corrected came back on the old state

**Found by** a tester of this release.

**How it showed.** Emptied as their message said, its validators signed nothing and asked for `recover`, which installed the ledger that had been given up.

**Cause.** Only the data folder knew which genesis the keys had served.

**Fix.** The mark notes that from the first checkpoint on. A start, `validator check` and `recover` refuse another, and ask for new keys. Letting the old keys found it would let a live ledger begin again whenever its genesis was assembled anew.

**Cost.** New keys.

**Tests.** `TestAKeyServesALaterLedgerUnderOneGenesis`, and `tools/faults/later-ledger-cannot-be-founded-anew.sh`.
