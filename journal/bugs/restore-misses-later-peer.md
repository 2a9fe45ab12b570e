# A restored ledger ran on without a deal that a later peer had applied

**Found by** a model that tested the operator's tools.

**How it showed.** A ledger was backed up, registered another, committed a deal with it, and lost its disks. Once restored, it passed the
runbook and `health` without that deal.

**Cause.** It asked only the peers in its backup, which had heard nothing since. It turned the later peer away as a stranger.

**Fix.** From format 4, a block that registers a ledger also sends a batch to every other peer. Each of those then has a certificate that the
backup lacks, and the restored ledger waits for them anyway. A validator that dials also shows, in its hello, the newest certificate that it has
of the other's ledger, so even a stranger can prove the rollback.

The first plan was for peers to name the ledgers that they have registered, and for the restored ledger to link to those. It needs links outside the
roster, and fails in the usual case, in which only the trading partner has registered the newcomer.

**What no fix removes.** If no earlier peer heard of the registration, because there was none or all were cut off until the disks were lost, then
nothing that the restored ledger has or can ask names the later peer. It cannot wait for it, and stops when that peer next dials it.

**Cost.** One empty batch to each peer, for each registration. A backup from before a registration can no longer restore a whole ledger.

**Tests.** `TestABackupFromBeforeARegistrationDoesNotRunOn` and `TestALedgerThatLostARegistrationIsShownWhatThePeerHasSeen`.
