# A co-signer's rehearsal passed a draft whose id was used up

**Found by** a tester of 2ec11019.

**How it showed.** The submitter had used the id for another call. The co-signer's inbox said `waiting` and the rehearsal "would commit", but signing got `id_reused`.

**Cause.** A ledger hides a call from those who did not sign it, so the draft's id looked unused.

**Fix.** From format 6 such a draft is `outdated`, and signing or rehearsing it gives `id_reused`. The ledger says so only if the submitter has signed or rehearsed the draft.
Otherwise any member could probe another's ids with drafts that it had made up.

**Cost.** One more read for each open draft in a listing.

**Test.** `TestADraftSaysThatItsIDIsTakenOnlyIfItsSubmitterHasSignedIt`, and the script of this name in `tools/faults`.
