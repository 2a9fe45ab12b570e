# A receipt of a lost block made sound folders look damaged

**Found by** [the search of disasters](../two-histories.md#the-search), in 2 of 110 runs, with the seeds 51 and 118.

**How it showed.** A ledger was put back, ordered a block, and was stopped by a witness before it signed that. `recover` was given a receipt of the lost block at that same height.
It refused with "a source is damaged", where it should have listed two histories. Nothing was lost.

**Cause.** The folders had no certificate of their block, so the replay tried the receipt's, and took the mismatch for a forged log. It depended on timing, since a block that had been signed
in time had a certificate of its own, which the replay prefers.

**Fix.** A header names its payload. A certificate from outside the sources is used only for that payload, so the comparison of histories meets the difference.

**Test.** `TestAReceiptOfALostBlockMakesNoFolderLookDamaged` takes the certificates away, and so meets the case every time.
