# A backup does not stop a ledger that was put back, and has changed a seat since

**Found by** [the search of disasters](../two-histories.md#the-search). It is open.

**How it shows.** Machines are put back, and run without their backup, with no member or peer that has seen a lost block. They pass a handover. When the backup is
there again, it has another handover at that epoch. The shipper ships nothing and warns of a rival, but the ledger goes on confirming calls. `recover` lists both histories.

**Cause.** A shipper shows the validators no certificate from a folder whose last handover is not its ledger's, since that may be of a rival cut or of another founding.

**A possible fix.** Show that folder's last certificate all the same, unless it is of another founding. The validators already pass over one that follows another cut.

**Test.** `TestABackupStopsALedgerThatWasPutBackAndHasChangedASeatSince` is expected to fail.

**Tried.** [That fix](../paths/backup-stops-after-seat-change.patch), on 6612d369, passes the Go tests. But `rival-backup-counts-as-shipped` failed once with it, on a crowded machine:
`health` still warned of the rival just after shipping had resumed. The cause was not found, so it is left out.
