# A stalled backup ignored SIGTERM, and kept the folder's lock

**Found by** a tester of e06120f6.

**How it showed.** `validator backup` wrote into a pipe whose reader had stalled. After a signal it still ran, and the validator could not start.

**Cause.** The signal only ended a context, which a write or an open does not watch.

**Fix.** `backup` and `verify-backup` wait two seconds for their work after a signal, and then exit without it.

**Test.** `TestABackupIsWrittenThroughALinkOrAPipe`.

**Cost and limits.** A scratch folder may be left, which the next command removes.
