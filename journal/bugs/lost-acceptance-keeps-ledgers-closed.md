# A ledger stayed closed after losing its acceptance of a peer's cut

**Found by** a tester of e06120f6.

**How it showed.** Two ledgers were cut in turn, and the second lost the block that had accepted the first's cut. The runbook left it closed.

**Cause.** `propose cut` made no proposal for the ledger whose cut it was given.

**Fix.** It proposes to that ledger the peers' cuts that the folder has accepted. A peer that has never registered the ledger is still awaited, since the ledger
cannot know that, and `health` names the two ways out.

**Cost.** The recovered ledger must be up for `propose cut @all`, if another ledger has had a cut or has joined later.

**Tests.** `TestALedgerAcceptsAgainACutWhoseAcceptanceItHasLost`.
