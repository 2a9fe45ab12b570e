# A removed auditor went on reading

**Found by** a model that tested access and guards.

**How it showed.** Exports that an auditor had queued before its removal showed records from a minute after it. A page of history that waited for a
block did the same.

**Cause.** A permit was checked once, before the request waited for its turn or its block.

**Fix.** The signer's key and role are checked again between reading anything and sending it: for each part of an export or a list of holds, and in
`History`, `Postings`, `Locate` and `Inspect`. A queued list also needs a permit that is still good when its turn comes.

**Test.** `TestAccessThatEndsWhileARequestWaitsGetsNoAnswer`, for a member that is removed, demoted or given another key.
