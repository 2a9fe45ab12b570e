# A ledger that joined a consortium of format 1 dropped two of its limits

**Found by** a model that tested the operator's tools.

**How it showed.** Its plan set `bytes_per_root` and `block_steps`, and it ran with the defaults.

**Cause.** Every ledger of a consortium that 84d74fa founded starts in format 1, which keeps only the five limits that it had.

**Fix.** A ledger that goes from format 1 straight to format 4 takes the other two from its genesis. One that has already left format 1 keeps what it runs with,
which `describe` shows and `propose limits` changes. There is no cost.

**Test.** `TestALedgerThatJoinsAConsortiumOfFormatOneKeepsItsLimits`.
