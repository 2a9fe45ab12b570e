# A receipt of a lost block can make sound folders look damaged

**Found by** [the search of disasters](../two-histories.md#the-search), in 2 of 110 runs, with the seeds 51 and 118. It depends on timing, and is open.

**How it shows.** A ledger is put back, orders a block, and is stopped by a witness before it signs that. `recover` is given a receipt of the lost block at that same height.
It refuses with "a source is damaged", where it should list two histories. Nothing is lost.

**Cause.** The folders have no certificate of their block, so the replay tries the receipt's, and takes the mismatch for a forged log.

**Test.** [This one](../paths/lost-receipt-makes-folders-look-damaged.patch) showed it in 3 of 15 runs, and two histories in the rest. What decides that is not known, so it cannot be
an expected failure yet.
