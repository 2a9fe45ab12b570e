# A withdrawal could not be repeated until the draft could run

**Found by** a tester of e06120f6, by reading.

**How it showed.** A cut undid the withdrawal of a signed draft. The manual has members repeat it before the ledger opens, but that failed. The other signer then submitted the draft, and it committed.

**Cause.** A closed ledger took no query, and a withdrawal is one.

**Fix.** A closed ledger notes withdrawals. That also bars a draft whose rejection was lost. It answers with a retryable `withdrawal_noted`, and no rejection, since a peer may yet show that a lost block committed the call.

**Cost.** A key that a lost block had replaced can withdraw its member's drafts until a peer has had it barred. A member who [repeats nothing](../limits-of-a-cut.md) is not protected.

**Tests.** `TestAClosedLedgerNotesAWithdrawalAndCertifiesNoRejection` and `tools/faults/cut-revives-withdrawn-draft.sh`.

**From format 7** nobody need repeat a withdrawal, since [the draft cannot start after the cut](../signed-cuts.md). The script now repeats none. `TestACutUndoesNoWithdrawal`.
