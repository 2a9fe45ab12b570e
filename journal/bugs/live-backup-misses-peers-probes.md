# A live backup missed the acknowledgements of a peer's probes

**Found by** a model that tested [the fix for a slow acknowledgement](live-backup-outruns-slow-acknowledgement.md), which had caused it. A model that ran the race detector
met it too, in 6 of 12 runs of that fix's test.

**How it showed.** One ledger registered another that was slow to answer, and a third was backed up at once. The backup verified, but the ledger that was restored
from it stopped as rolled back, though no call had followed.

**Cause.** While a peer is late and not yet suspected, a ledger probes all its peers, and each acknowledges every probe in a block. The backup took each seat's first count
of batches, which came before the probes. The wait of 3 s that had covered them had been dropped.

**Fix.** A validator gives no count, and no backup, while its ledger has an unsuspected peer that is late or owes its first acknowledgement. The 3 s are back as well,
for a known peer that has yet to become late.

**Tests.** `TestAPeerAnswersTheRollOnlyWhenItHasStoppedProbing` in `internal/validator/blockpath`. In `internal/validator`,
`TestALedgerComesBackFromALiveBackupThatFollowsAPeersProposal` now waits for the probes before it restores, and `TestALedgerComesBackFromALiveBackupThatFollowsItsOwnProposal` does the same for the proposer.

**A narrower attempt** waited only for a new ledger's first word. It left out the probes for a known peer that is late.

**Cost.** A live backup takes at least 3 s again. No block's result changes.

**Limits.** Probes that begin after the count was given are like any other later traffic between ledgers, which a backup lacks.
