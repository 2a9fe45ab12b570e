# A later ledger waited for a founder that had not registered it

**Found by** a model that tested the operator's tools.

**How it showed.** A ledger joined, and only its trading partner registered it. Its `health` never passed, and after a restore it never signed.

**Cause.** The other founders hung up on it as a stranger, which looked the same as being down.

**Fix.** A validator that has caught up says in its hello that the dialler's ledger is not registered, and still shows its own handovers. That counts as a
sign of life, and as that seat's confirmation of a restore. Leaving such founders out of the wait would have been simpler, but one may have registered
the ledger since the backup.

**Cost.** Each validator of the later ledger dials such a founder about twice a second.

**Test.** `TestOnlyAValidatorThatHasCaughtUpSaysThatALedgerIsUnregistered`.
