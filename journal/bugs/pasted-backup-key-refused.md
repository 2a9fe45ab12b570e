# A backup key with a space after it was refused

**Found by** a tester of e06120f6.

**How it showed.** The file was said to hold no key, which in a recovery reads as a lost key.

**Cause.** The age library takes each line as it is.

**Fix.** Each line is trimmed.

**Test.** `TestAPastedKeyIsRead`.

**Cost and limits.** None.
