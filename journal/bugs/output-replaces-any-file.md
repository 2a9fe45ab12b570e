# A statement replaced any file, and a receipt was added to any

Found by a tester of e06120f6.

**How it showed.** `statement --csv` replaced a private key in silence. `call --receipt` added a line to one.

**Cause.** Only `batch --csv` looked at what it was about to replace.

**Fix.** A command replaces a file, or adds to it, only if it is empty or begins as that command's own output does. A call with such a `--receipt` is not sent.

**Cost.** A script that kept receipts in a file which begins with other lines needs a file of their own.

**Test.** `TestAPayeeKeepsItsBooks`, and the receipts of `TestMembers`.
