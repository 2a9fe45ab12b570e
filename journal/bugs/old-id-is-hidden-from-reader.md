# An old id was shown to other delegates than its call had been

**Found by** a tester of 356aa418.

**How it showed.** A key that reads a whole contract saw a call's status, and lost sight of it once the id was old. A key for another method gained it.

**Cause.** An old id had no method, so it was shown to every key that may call anything, and to no reader.

**Fix.** From format 8 (`OldIDsKeepScopes`), a stub keeps two bytes of a salted hash of the contract and two of the method, and a query for a status
compares the key's scope with those.

**Cost.** Four bytes for each old id, within the same bound of 64. One scope in 65,536 matches by chance, and sees the status of its own member's call.

**What is left.** Ids that grew old before format 8 are judged as before.

**Tests.** `TestTheSameDelegatesSeeACallOnceItsIDIsOld`, and the fault script of this name.
