# A draft that had ended could still be rehearsed, even once it was withdrawn

**Found by** a model that tested access and privacy.

**How it showed.** A sale was rejected, and its buyer withdrew it. The seller could go on rehearsing it until it expired, and so watch whether the buyer had the money.
The same held for a draft that had committed or was too old.

**Cause.** Only the note of a withdrawal stopped a rehearsal, and the root kept no note for a call that already had its outcome.

**Fix.** From format 4, the root rejects the rehearsal of a joint draft that has ended in any way, as `unauthorized`. It knows a rehearsal by its lack of a sealing key, which a draft cannot have.
A withdrawal after a rejection is noted too, so it also bars a dry run of those terms that was signed as such.

**Ways not taken.** A note for a call that may have committed would be reported as its outcome once its id was forgotten. Rejecting every dry run of a call that has ended
would stop a batch that is run again, since that rehearses a line under its own id.

**Tests.** `TestConsentToARehearsalEndsWithTheDraft`, `TestADraftThatIsTooOldToWithdrawIsNotRehearsed` and `TestAWithdrawalAfterARejectionBarsEveryDryRun` in `internal/ledger`.
The simulator took every `unauthorized` for a fault unless a signer had been dismissed, so about one seed in 2,000 failed. It now accepts `draft_ended` only for a joint
dry run whose id may be too old.

**Cost.** A rehearsal looks up its id once. One that is under way when its draft ends still finishes.
