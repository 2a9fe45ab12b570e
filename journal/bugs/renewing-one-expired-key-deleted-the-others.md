# Renewing one expired key deleted the others

**Found by** a tester of 356aa418.

**How it showed.** Two delegates expired together. After the first was renewed, the second could be neither listed nor renewed.

**Cause.** Every grant began by dropping all of its member's expired keys, to keep them from counting against the limit.

**Fix.** From format 8 an expired key stays until a grant that succeeds needs its name, its key for another scope, or its place. The first to have expired gives up its place.

**Cost.** A member may keep up to its limit of 256 keys in memory although they have expired.

**Tests.** `TestAnExpiredKeyStaysUntilAGrantNeedsItsNameOrItsKey` and `TestAtTheLimitOnlyTheFirstKeyToHaveExpiredMakesRoom`.
