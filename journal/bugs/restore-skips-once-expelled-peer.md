# A restored ledger did not ask a peer that its backup had as expelled

**Found by** a model that followed up leads in the operator's tools.

**How it showed.** A ledger was backed up while its peer was expelled, let it back, committed a deal with it, and lost its disks. Once restored,
it certified used heights while that peer was down.

**Cause.** The wait passed over the peers that the restored state had as expelled, though that state is the very thing in doubt.

**Fix.** It waits for them too.

**Cost.** If an expelled ledger is gone for good, operators must end the wait by hand, as for any other ledger that is gone.

**Test.** `TestARestoredLedgerWaitsForAPeerThatItsBackupHasAsExpelled`.
