# `inbox sign` said "not taken" of a draft that had ended

**Found by** a model that tested the clients.

**How it showed.** After one of a draft's signers was removed, repeating `inbox sign` exited with 2, although the draft had committed, been
rejected or been withdrawn.

**Cause.** The command first sends the draft again, and the ledger checks its signers, its expiry and the disks before it looks for an outcome.

**Fix.** If sending fails and the inbox has certified that the draft has ended, the command goes on with the draft as the inbox gave it.

**Test.** `TestSigningADraftThatHasEndedGivesItsOutcomeAfterItsCoSignerIsRemoved` in `cli`.

**Cost.** None.
