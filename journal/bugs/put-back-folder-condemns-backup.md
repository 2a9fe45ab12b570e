# After a put-back, a cut called the sound backup damaged

**Found by** a tester, who followed the runbook after a backup had stopped machines that were put back, and emptied no folder.

**How it showed.** `recover --cut` said `DAMAGED` of the backup. With `--accept-damage`, as it advised, the cut gave up every payment that had been shipped since the images.

**Cause.** Such a ledger orders one block of a second history before it refuses to sign it. A cut takes final blocks whose certificates are lost, and the folders came first among the sources.
So that block won over the backup's certified one, and the backup's next block did not fit.

**Fix.** A block with no certificate is taken only once no source has a certified one at that height. The same holds for `recover --export`, and when checkpoints are compared.

**Cost.** A rebuilding that may take such blocks reads each log once or twice more.

**Tests.** `TestACutPrefersTheBackupsBlockToOneThatWasOnlyOrdered`, and `tools/faults/put-back-folder-condemns-backup.sh`.
