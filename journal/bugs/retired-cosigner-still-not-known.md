# A withdrawn or old draft was still "not known" once a co-signer's key was retired

**Found by** a model that tested the clients.

**How it showed.** `submit` and `inbox sign` exited with 5 for good, and advised sending the draft again, if it had been withdrawn, had committed
under an id that was now old, or had lost its id to other terms. The TypeScript client had the same logic.

**Cause.** [The earlier fix](inbox-sign-committed-draft-not-known.md) asked for the status of the id. That shows no withdrawal, and does not say which
call had an old id. The ledger knew both, but told them only to queries that change something.

**Fix.** From format 4, a signer can look a draft up with an inbox query that stores no draft or withdrawal. Both clients do so when the status does not settle it.
If the id has ended and the draft has no outcome, they report `id_reused`. In any other case the error says what helps: a new signature, or a withdrawal.
Blocks of format 3 refuse the new query, as they did.

**Attempts ruled out.** Withdrawing on the user's behalf would end a draft that is still open. The inbox lacks drafts that were passed as files or have expired.

**Tests.** `TestADraftThatHasEndedIsKnownAfterItsCoSignersKeyIsRetired` in `cli`, `TestLookingADraftUpChangesNothingAndShowsOnlyItsOwnOutcome` in
`internal/ledger`, and the TypeScript client's `keys.test.ts`.

**Cost.** One more field in the protocol, and one more query after such a denial.
