# Repeating a revocation also revoked the key that had replaced it

**Found by** a tester of the fix for repeated revocations.

**How it showed.** A revocation missed a ledger. Alice got a new key under her name, and the revocation was repeated with the key that it had
printed. That ended her new key too.

**Cause.** `revoke NAME --public-key KEY` always revoked both the name's present key and the given one.

**Fix.** A ledger that has already revoked the given key leaves another key of that name alone, and the output says so. A key that only comes
from the member's folder does not count as given, since that file may be older than the name's present key. Revoking only the given key was
simpler, but a command that meant both would then succeed and leave one working.

**Cost.** One more query, on a ledger whose key of that name is another.

**Tests.** `TestARevocationByNameAloneCanBeRepeatedUntilItSucceeds`, and the fault script of this name.
