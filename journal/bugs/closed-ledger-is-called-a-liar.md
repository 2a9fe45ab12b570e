# A ledger that waited for its operators was certified as having lied

**Found by** a tester of the work that followed 356aa418.

**How it showed.** A deal reached a ledger that waited for `propose reopen`, by way of a third. It was refused because that ledger had "reported a failure that it cannot know of".
The same befell a new ledger that had not yet named a founder.

**Cause.** A refusal goes back by way of the caller, and only a few causes may be passed on. `closed` and `unvouched` were not among them.

**Fix.** From format 8 they are. A ledger of format 8 that would have to tell either to one of an earlier format, at second hand, says `no_answer` of the same ledger instead.

**Cost.** None. Between ledgers of format 7 the wrong cause remains.

**Tests.** `TestALedgerThatWaitsToReopenIsNotCalledALiar`, `TestALedgerThatHasNamedNoFounderIsNotCalledALiar` and `tools/faults/closed-ledger-is-called-a-liar.sh`.
