# An old public key below the new one still opened new backups

**Found by** a tester of 356aa418.

**How it showed.** An operator put a new public key first in the file, and left the stolen one below it. `health` passed, and the stolen key
read a deposit that was made afterwards.

**Cause.** Every public key in the file was a recipient, although only the first secret one is.

**Fix.** A file with two different public keys is refused. Using only the first would silently lock out a second custodian whom an operator
had meant to have. A running validator that could not use its key file went on with the old key and only logged that, which hid the same
mistake. That now fails `health`.

**Cost.** A validator with such a file does not start until one key is left in it.

**Tests.** `TestAnOldPublicKeyBelowTheNewOneIsRefusedAndFailsHealthMeanwhile`, and the fault script of this name.
