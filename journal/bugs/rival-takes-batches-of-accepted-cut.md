# A rival cut took the batches that were meant for the accepted one

**Found by** the search in `sim/cuts`.

**How it showed.** A ledger entered a rival of the cut that its peer had accepted, and was given the peer's batches again. It passed over a commit in them, and counted it as taken. Once a third cut superseded both, nobody said that it lacked the deal. It takes a carrier that has kept acknowledged batches.

**Cause.** Batches are numbered by the count of cuts, which rivals share.

**Fix.** A peer's first message names the cut that it has accepted. A rival consumes nothing after that.

**Cost.** 32 bytes in that message.

**Tests.** `TestARivalCutTakesNoBatchThatWasMeantForTheAcceptedOne`.
