# Damage near the start of an encrypted log file was taken for another key

**Found by** a tester of backups.

**How it showed.** `recover` had the right key, and asked for another.

**Cause.** The age format cannot tell a damaged recipient in its header from a stranger.

**Fix.** If the shelf's label says that a file of the log is for the key at hand, a file that this does not open is damaged. That costs nothing.
It takes a label, and that key must be the first in its file.

**Test.** `TestDamageInAnEncryptedHeaderIsToldFromAnotherKey`.
