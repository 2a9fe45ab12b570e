# A newcomer said that it was ready before its handover was certified

**Found by** a model that tested ledgers with five validators up.

**How it showed.** Six validators said that they were ready in the new epoch, so one was stopped. The handover had only been executed, and it needed five of the old set.
Nothing committed until the sixth was back.

**Cause.** Readiness took the seat from the last block that was executed, and was content with a block that the newcomer had published as a guest.

**Fix.** A validator is ready only once a block that it executed in its seat has been certified. By then it has the handover's certificate.

**Test.** `TestANewcomerIsNotReadyUntilItsHandoverIsCertified`.
