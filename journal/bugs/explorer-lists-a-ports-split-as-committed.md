# The explorer listed a deal as committed that a port had split

**Found by** a model that looked at ports in a browser.

**Cause.** Each list allowed only for its own ledger's notices of splits, and a port's notice comes from the port's ledger. `trace` also said of such a deal that its booking was "not known yet".

**Fix.** A list takes the notices of all ledgers, and `trace` says only that the deal is split.

**Test.** The last in `booked.test.ts`.

**Limit.** The list still says "split" after a repair. The deal's own panel asks again.
