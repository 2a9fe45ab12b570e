# A ledger that was put back drew a paid order's id again

**Found by** a tester of 356aa418, with `tools/faults/put-back-reuses-order-id.sh`. The lost deal was paid twice, and the new one was called split although nobody had paid it.

**Cause.** Only a cut begins a new series of ids, and the cut kept the blocks that had drawn the id again. Audits compared states, and not terms.

**Fix.** An audit compares the deal in the outside system's terms with the open order's. If they differ, the payment is `forgotten`, and its repair frees the open order's
own deal. If the witnesses have not vouched for the deal, `--confirm` counts as an unnamed payment. A connector that starts also compares the deals of the holds.

**Cost.** A port with its own contract, or on a chain, needs `--all-named` after such a `--confirm`.

**Tests.** `TestAnIDThatWasDrawnTwiceSplitsTheDealThatWasPaid` and `TestAnAuditComparesTheDealsOfOpenOrders`.
