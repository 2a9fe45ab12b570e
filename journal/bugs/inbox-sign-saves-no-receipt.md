# `inbox sign --receipt` could save nothing, in silence

**Found by** a model that tested the fixes to drafts that have ended.

**How it showed.** A draft had committed from a file, so its copy in the inbox lacked a signature. Signing it there exited with 0, and wrote no receipt.

**Cause.** A draft that cannot be submitted was only shown.

**Fix.** The command asks for the status of its id, and saves that receipt if it is of the same terms. Otherwise it says that none was saved, as it does when a file cannot be written.

**Ways not taken.** The inbox's own answer verifies too, but it would show the member's other drafts to whoever is given the receipt.

**Tests.** `TestSigningADraftThatHasEndedGivesItsOutcomeAfterItsCoSignerIsRemoved` in `cli`.

**Cost.** One more query.
