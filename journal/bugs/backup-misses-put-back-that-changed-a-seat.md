# A backup did not stop a ledger that was put back, and had changed a seat since

**Found by** [the search of disasters](../two-histories.md#the-search).

**How it showed.** Machines were put back, and ran without their backup, with no member or peer that had seen a lost block. They passed a handover. When the backup was
there again, it had another handover at that epoch. The shipper shipped nothing and warned of a rival, but the ledger went on confirming calls.

**Cause.** A shipper showed the validators no certificate from a folder whose last handover was not its ledger's, since that might be of a rival cut or of another founding.

**Fix.** It looks there for the handover or cut at which the two parted since the ledger's last cut. That is signed by validators that both histories have had, so each validator can check
it against its own handovers. If the shipper cannot read such a folder, its backup does not answer.

**Test.** `TestABackupStopsALedgerThatWasPutBackAndHasChangedASeatSince`, and the search of disasters.

**Tried first.** [Showing that folder's last certificate](../paths/backup-stops-after-seat-change.patch), on 6612d369. The ledger's own set cannot check that if a lost newcomer has signed it.
`rival-backup-counts-as-shipped` failed once beside that patch, since `health` still warned of the rival just after shipping had resumed. Each of the shipper's threads kept its own
refusal until its next attempt, which may be 5 s later. Now any survey that accepts the folder ends them all (`TestNoThreadWarnsOfARivalOnceAnotherHasShippedAgain`).

**What is left.** If fewer than f + 1 of the lost handover's signers still have seats, it may be the work of retired keys, and the ledger runs on.
