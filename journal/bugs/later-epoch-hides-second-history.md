# `recover` kept the backup's history without naming the folders' other one

**Found by** a tester of [the check for two histories](late-put-back-condemns-backup.md).

**How it showed.** Machines that were put back confirmed calls. If the backup had a later checkpoint than they had, `recover --cut` kept its history and gave up those calls. It said only that blocks were missing.

**Cause.** Only shipped backups were compared with the rebuilt ledger.

**Fix.** Every source and receipt is compared, and [the operators choose](../two-histories.md).

**Test.** `TestALaterEpochDoesNotDecideBetweenHistories`, and `tools/faults/later-epoch-hides-second-history.sh`.
