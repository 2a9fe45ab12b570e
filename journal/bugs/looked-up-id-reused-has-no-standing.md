# An `id_reused` from the look-up of a denied draft had no `standing`

**Found by** a model that tested the clients.

**How it showed.** A draft with a retired signature, whose id another call had used, was reported as `id_reused` with no outcome. The docs tell
programs to read its `standing`, so `error.outcome.standing` threw in TypeScript.

**Cause.** [An earlier fix](retired-cosigner-still-not-known.md) drew that conclusion from two answers, and kept neither.

**Fix.** Both clients return the draft's look-up as the outcome, with the status of the id as its standing one.

**Attempt ruled out.** The outcome is not marked as rejected, because no ledger has certified that.

**Tests.** `TestADraftThatHasEndedIsKnownAfterItsCoSignersKeyIsRetired` in `cli`, and the TypeScript client's `keys.test.ts`.

**Cost.** None.
