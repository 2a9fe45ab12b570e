# `validator backup` replaced any file, even a key

**Found by** a tester of e06120f6.

**How it showed.** A slip in the last argument destroyed that file.

**Cause.** The command never looked at what it replaced.

**Fix.** It replaces only an empty file, or a backup of the same ledger from any release that it can read.

**Cost.** After a consortium is founded anew, its backups need new names.

**Test.** `TestABackupIsWrittenThroughALinkOrAPipe`.
