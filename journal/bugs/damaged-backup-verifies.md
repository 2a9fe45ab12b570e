# A backup with a damaged log or archive verified

**Found by** a model that tested the operator's tools.

**How it showed.** One byte had rotted in a block after the checkpoint, or in the newest segment of the archive. The backup was called sound. The
restored ledger never ran, or had no history.

**Cause.** The log was not read. Opening the archive turned the damage into a gap, and only what followed the last gap was read.

**Fix.** A backup's header says from which block it should have history, and `verify-backup` reads all of that. An earlier release's backup is held to
what its archive claims before it is opened. The log's blocks are executed, and must give the headers in the archive, up to the archive's last. That
also catches a log that has lost its end without a trace.

**Test.** `TestABackupVerifiesOnlyIfALedgerCanRunOnItsLog`, on both engines, and `TestNoBackupPassesWithHistoryThatIsDamagedOrYetToBeCopied`.

**Cost and limits.** A stopped validator's backup still succeeds on damaged data, which may be all that is left. The manual's nightly commands
therefore verify a new file before they replace the old one.
