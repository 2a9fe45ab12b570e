# A settlement did not ask a ledger that had applied the tree

**Found by** a model that tested the operator's tools.

**How it showed.** Only the root had registered a later ledger, which applied the commit. Another participant was then allowed only to abort.

**Cause.** The command asked only the peers of the ledger that was to settle.

**Fix.** A tree names the later ledgers that its root had registered, and the root commits with no others. The command asks those, the ledgers in
the folder, and the peers of every holder. One that it cannot ask stops a guess. See [the design](../settlements.md).

**Test.** `TestASettlementAsksALaterLedgerThatOnlyTheRootHasRegistered` on real processes, `TestASettlementMustAgreeWithWhatIsKnown`, `TestATreeCommitsOnNoLedgerThatItDoesNotName` and `TestSettlementSeeds`.

**Cost.** Calls carry those names. A tree that began before its root registered a ledger, and then calls that ledger, is refused once as `conflict`.
