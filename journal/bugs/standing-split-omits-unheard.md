# The standing outcome of a split left out the ledgers that had yet to answer

**Found by** a model that read [the fix for a split's list](split-names-only-first-dropper.md), and shown by one that fixed the ledger's rules. It was never released.

**How it showed.** Two ledgers settled a committed deal as an abort, and the root had heard from one. A call that reused the id was told of that one, as if the list were whole.

**Cause.** The ledger certified the silent ledgers in the standing outcome, but the SDKs' reasons and the JSON form left them out.

**Fix.** Both SDKs word a standing split as they word any other, and `standing` in JSON has `unapplied`.

**Tests.** `TestTwoLedgersThatGuessEndOnOneSide` in `cli`, and `flight.test.ts`.

**Cost.** None.
