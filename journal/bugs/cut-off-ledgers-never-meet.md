# Two ledgers that replaced all their seats while cut off never met

**Found by** a model that tried the known issues on real processes.

**How it showed.** After the cut healed, a saved commit stayed unapplied, and `propose ledger` refused to tell either ledger of the other's new validators.

**Cause.** A validator dials only the validators that its ledger knows, and all of those had gone.

**Fix, in part.** `propose ledger` now brings a registered peer's validators up to date, with no expulsion. The two still do not meet without that proposal, since
neither has any address of the other's. On real processes, one such proposal on either ledger was enough for the commit to be applied.

**Test.** `TestExpulsionRunbook` brings a peer that is cut off up to date.
