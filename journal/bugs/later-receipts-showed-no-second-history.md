# `recover` did not ask which history to keep if the other had only later receipts

**How it showed.** Machines were put back, confirmed other calls, and were recovered with receipts of the first history, all of which lay above the folders' last block. `recover --cut` said
only that blocks were missing, and drafted a cut with no `--keep`.

**Cause.** Histories were compared at a height that both have, and a receipt has only its own.

**Fix.** A ledger's time goes back only with a setback or a cut, and headers count both. So a genuine header that is higher than the last block, and earlier, is of another history. A receipt
that is both higher and later cannot be told from one of lost blocks, and is reported as that.

**Test.** `TestAReceiptBeyondTheFoldersShowsASecondHistoryByItsTime`, and `FROM=receipts two-histories-in-other-sources`.
