# An old draft of a made-up submitter took memory for good

**Found by** a model that tested the clients, from reading the code.

**How it showed.** In format 4, each look-up or withdrawal of a draft with an old UUIDv7 and a new made-up submitter added a record to the
ledger's memory and checkpoints. Earlier formats have no look-up, and refuse such a withdrawal.

**Cause.** An id that is declared too old is noted in its submitter's record, so that it stays too old if the retention grows.

**Fix.** A name that is no member and has no record has had no id forgotten, so the retention no longer makes its draft too old. The look-up
says that it is unknown, and the withdrawal is stored like any other.

**Attempt ruled out.** Saying "too old" without noting it would let the draft run after the name became a member and the retention grew.

**Test.** `TestAnOldDraftOfAMadeUpSubmitterTakesNoParty` in `internal/ledger`.

**Cost.** Such a withdrawal takes an entry in the store, as one with any other id does.
