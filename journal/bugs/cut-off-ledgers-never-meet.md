# Two ledgers that replaced all their seats while cut off never met

**Found by** a model that tried the known issues on real processes.

**How it showed.** After the cut healed, a saved commit stayed unapplied, and `propose ledger` refused to tell either ledger of the other's new validators.

**Cause.** A validator dialled only the validators that its ledger knew, and all of those had gone.

**Fix.** Handovers prove themselves, so they may come from anyone. While a ledger does not answer, a validator looks for that ledger's handovers every 5 s. It asks a
validator of a third ledger, at random, and it reads the `checkpoint.json` beside its genesis. One validator that finds them is enough, since it then dials the present
seats and shows them its own. `propose ledger` also brings a registered peer's validators up to date, with no expulsion.

On real processes the commit was applied with no proposal, by each source alone. With two ledgers the source was the checkpoint, since a devnet's validators share the folder
that its commands keep up to date. With three, it was the third ledger, in a build that did not read the checkpoint.

**Cost.** While a ledger is out of reach, each validator of the others makes one more TLS connection every 5 s.

**What is left.** The two still do not meet if no third ledger has kept the handovers, of which it keeps enough for every seat to change hands twice, and no validator's checkpoint
has them. Once the leavers have exited, nothing then listens at any address that either ledger knows, so no exchange can begin. One operator can mend that with `checkpoint --seed`.
Only keeping an old address alive could prevent it, and we built neither way of doing that.

| option | what goes wrong |
| --- | --- |
| a leaver stays until every peer has heard of a later validator | One ledger that is gone or faulty keeps leavers of the others running until it is expelled |
| the last known seat may not be rotated until then | One faulty ledger keeps the others from replacing a stolen key |

A newcomer may reuse a leaver's address, but we do not greet an unknown key there. A faulty ledger chooses its addresses, and could then have validators speak to any TLS server.

**Tests.** `TestAValidatorFindsALedgerWhoseKnownSeatsHaveAllGone`, `TestTwoLedgersThatHaveReplacedAllTheirSeatsMeetAgain`, `TestAThirdLedgerCannotMakeUpAnothersValidators` and
`TestExpulsionRunbook`. `TestTwoLedgersAloneMeetAfterReplacingAllTheirSeats` is expected to fail.
