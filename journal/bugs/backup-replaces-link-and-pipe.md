# `validator backup` replaced a link or a pipe

**Found by** a model that tested backups and restores.

**How it showed.** With a link to another disk as its file, the command exited with 0, the link became a local file, and the far copy stayed old. A pipe into an encrypter
was replaced by the backup in clear.

**Cause.** The new file was renamed onto the path, whatever that was.

**Fix.** It follows a link, refuses one that leads nowhere, and writes straight into a pipe or a device. Its unfinished file, and the copy that `verify-backup` unpacks, are
now in a locked folder, which the next run removes if a kill has left it.

**Test.** `TestABackupIsWrittenThroughALinkOrAPipe`.
