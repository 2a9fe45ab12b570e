# A staff key missed its own entry's number, and the repair of a split

**Cause.** The ledger's own events have no contract, and the scope of a key knew of neither `appended` nor those that take a split back.

**Fix.** `appended` goes with its log's contract. Every key sees `mended`, and the `booked` event of a repaired order.

**Test.** `scope_test.go`, `staff-key-misses-own-number.sh` and `repaired-order-stays-split.sh`.
