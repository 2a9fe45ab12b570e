# A contract from 93253d6 paid an invoice twice on a ledger that was founded again

**Found by** a model that tested the operator's tools.

**How it showed.** The contract had made the key `paid/INV/7` from an id. The new ledger told it `INV%2F7`, so another member's duplicate was paid.

**Cause.** The export did not say which contracts may have keys from ids that were not escaped.

**Fix.** It names them, and the new ledger treats each as a new version: it is told escaped ids, and a call in which it would miss an older key is rejected.

**Test.** `TestALedgerThatIsFoundedAgainStillGuardsKeysThatWereMadeFromRawIDs`.

**Cost.** A contract that must read those keys has to look for them with `ctx.RawID`, as any new version must.
