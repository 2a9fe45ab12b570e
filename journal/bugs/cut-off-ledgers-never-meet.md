# Two ledgers that replaced all their seats while cut off never met

**Found by** a model that tried the known issues on real processes.

**How it showed.** After the cut healed, a saved commit stayed unapplied, and `propose ledger` refused to tell either ledger of the other's new validators.

**Cause.** A validator dials only the validators that its ledger knows, and all of those had gone.

**Fix, in part.** `propose ledger` now brings a registered peer's validators up to date, with no expulsion. The two still do not meet without that proposal, since
neither has any address of the other's. On real processes, one such proposal on either ledger was enough for the commit to be applied.

**Why the rest stays.** Once the leavers have exited, nothing listens at any address that either ledger knows, so two ledgers alone cannot meet. We considered these, and built none.

| option | what goes wrong |
| --- | --- |
| a leaver stays until every peer has heard of its handover | One ledger that is gone or faulty keeps every leaver of the others running |
| the last known seat may not be rotated until then | One faulty ledger keeps the others from replacing a stolen key |
| ask a third ledger for the other's handovers | It works only where there is one, and has followed them. It is also a new exchange with strangers, for a case that takes fourteen proposals during one cut to reach, and one to mend |

**Tests.** `TestExpulsionRunbook` brings a peer that is cut off up to date. `TestTwoLedgersThatHaveReplacedAllTheirSeatsMeetAgain` is expected to fail.
