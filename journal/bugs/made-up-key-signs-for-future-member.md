# A made-up key passed for a co-signer who was no member

**Found by** a model that followed leads in the ledger's rules, and, as `made-up-signers-stall-ledger`, by a model that tested access.

**How it showed.** Anyone with a draft could sign it for a future member with a new key. The root certified a rejection that named that member as a signer,
and used up the id. Calls with fifteen such co-signers each also made all seven validators check signatures for seconds.

**Cause.** The API and the ledger took any key for a co-signer who was no member, in order to certify that it was none.

**Fix.** Such a call is treated as any other with a wrong key. The API declines it before it checks a signature, and from format 4 the ledger gives it no outcome.

**Tests.** `TestACallWithACoSignerWhoIsNoMemberGetsNoOutcome` in `internal/ledger`, and `TestWhatIsDeclinedNeverReachesTheLedger` in `internal/validator/api`.

**Cost.** A mistyped co-signer gets a validator's word, and no certified rejection. A call that is sent again after one of its co-signers has been removed is
declined too, as it already was after a change of key, so its outcome must be had from `status`.
