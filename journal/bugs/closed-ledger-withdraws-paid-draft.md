# A closed ledger certified a paid deal as withdrawn

**Found by** a tester of [the fix](cut-revives-withdrawn-draft.md) that let a closed ledger note withdrawals.

**How it showed.** A co-signed deal committed on two ledgers, and its root lost it in a cut. A signer withdrew it twice while the root was closed. The second answer was a certified rejection, so the deal could be paid again under a new id.

**Cause.** The second withdrawal took the first one's note for a final outcome. So would a look-up or an inbox query that was waiting for its turn at the cut.

**Fix.** A closed ledger shows no note as a rejection. It answers `withdrawal_noted` unless the call has a final outcome of its own, and turns down every other waiting query as `closed`. It already declined new calls and other queries.

**Cost.** Repeating a withdrawal that the cut has kept may also give `withdrawal_noted` until the ledger opens.

**Tests.** `TestAClosedLedgerCertifiesNoRejectionToARepeatedWithdrawal`, `TestAClosedLedgerTurnsDownTheQueriesThatWaitedAtItsCut` and `tools/faults/closed-ledger-withdraws-paid-draft.sh`.
