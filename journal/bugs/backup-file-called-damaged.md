# A sound backup file was called damaged

**Found by** a tester of e06120f6.

**How it showed.** `verify-backup` and `recover` said so when there was no room to unpack the file, and when a tape had padded it with zeros.

**Cause.** Errors of writing were wrapped like those of reading. The gzip reader took the padding for another stream.

**Fix.** Trouble on this machine is reported as such. Another stream is looked for only if the tar file has not ended.

**Test.** `TestOnlyWrongBytesMakeABackupFileDamaged`.

**Cost and limits.** None.
