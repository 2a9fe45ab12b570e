# A deal that a cut had lost was paid twice outside

**How it showed.** The audit said only that the outside system had more confirms. After `--lost`, the call was sent again, or its timer
fired again, and was paid for a second time.

**Fix.** The audit names the confirms whose ids the ledger has not drawn, with their deals. `port-repair --forgotten` enters them, and keeps
each id as split. If the root is another ledger, the port refuses that id for good. A repair does the same for an order that the ledger has
cancelled after its cut, and that is confirmed outside.

Only the terms of a port with callers name a deal. [Another rule](unnamed-payment-is-paid-again.md) covers the rest.

**Test.** `port_forgotten_test.go`, and `tools/faults/ports-cut-pays-twice-outside.sh`.
