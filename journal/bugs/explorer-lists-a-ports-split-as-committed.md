# The explorer listed a deal as committed that a port had split

**Found by** a model that looked at ports in a browser.

**Cause.** Each list allowed only for its own ledger's notices of splits, and a port's notice comes from the port's ledger. `trace` also said of such a deal that its booking was "not known yet".

**Fix.** A list takes the notices of all ledgers, and `trace` says only that the deal is split.

**Test.** The last in `booked.test.ts`.

**After a repair.** The list went on saying "split", and `events` exited with 8. The `booked` event of a repaired order now says `repaired`, and takes the split back. Other bookings are too many to keep.
