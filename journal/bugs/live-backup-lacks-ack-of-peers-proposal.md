# A live backup lacked the batch that acknowledged a peer's proposal

**Found by** a model that tested the fixes to settlement and backups.

**How it showed.** One ledger registered another, which sends each of its peers a batch. A running validator of such a peer was backed up straight afterwards, and that peer
then lost every disk. Restored, it stopped as rolled back, although no call had been made.

**Cause.** The peer acknowledges the batch in one of its own, so the first ledger holds a certificate of that block. The backup waited only for its own ledger's
proposals and handovers. The manual asked for a new backup without saying of which ledgers.

**Fix.** The count that a backup waits for, and that a laggard asks the other seats about, now includes every batch that the ledger has sealed. It is fixed before the
wait, so load does not prolong that. A batch may still be on its way when `enact` returns, so a ledger that has peers first lets 3 s pass. The manual asks for a backup of every ledger.

**Test.** `TestALedgerComesBackFromALiveBackupThatFollowsAPeersProposal`, which failed before the fix. On real processes, the restore now also works if the validator was paused over the proposal.

**Cost.** A live backup of a ledger with peers takes 3 s more, and then up to one interval between checkpoints. With calls going on, three took 5, 6 and 13 s.
A stuck validator whose checkpoint lacks a batch gives no backup while it runs.

**Limits.** A ledger that is out of touch with the proposer acknowledges the batch when they meet again, and needs a new backup then.
The 3 s [were not enough](live-backup-outruns-slow-acknowledgement.md), so a backup now asks the peers too.
