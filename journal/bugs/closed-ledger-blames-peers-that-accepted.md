# After a cut, `health` blamed peers that had accepted it

**Found by** a tester of format 6, before its release.

**How it showed.** A ledger was cut while it held for a peer's tree. That peer accepted the cut, and a third had yet to. `health` said that both had yet to, and that the first one's clocks were ahead.

**Cause.** The ledger leaves a root's batches waiting until every peer has returned its deposit. Its inspection showed that as it shows a stamp from the future, and as a peer that has not been heard.

**Fix.** The inspection says nothing against the clocks or links of a peer whose batches the ledger holds back itself, and does not list a peer that only waits for another. No format changes.

**Test.** `TestAClosedLedgerBlamesNoPeerWhoseBatchesItHoldsBack`, and `tools/faults/closed-ledger-blames-peers-that-accepted.sh`.
