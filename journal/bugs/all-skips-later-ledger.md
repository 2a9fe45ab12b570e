# `@all` left out a later ledger

**Found by** a model that tested the operator's tools.

**How it showed.** From a folder without that ledger's genesis, `propose member @all` replaced a stolen key everywhere else, and the key still worked there.

**Cause.** `@all` meant the ledgers in the folder.

**Fix.** `propose` with `@all`, and `member list`, fail if a ledger has an unexpelled peer that the folder lacks, and name it.

**Test.** `TestALedgerJoinsAndValidatorsChangeUnderLoad`.

**Cost.** None. A ledger that no known ledger has registered cannot be found.
