# Two ledgers that replaced all their seats while cut off never met

**Found by** a model that tried the known issues on real processes.

**How it showed.** After the cut healed, a saved commit stayed unapplied, and `propose ledger` refused to tell either ledger of the other's new validators.

**Cause.** A validator dialled only the validators that its ledger knew, and all of those had gone.

**Fix.** Handovers prove themselves, so they may come from anyone. While a ledger does not answer, a validator looks for that ledger's handovers every 5 s. It asks a
validator of a third ledger, at random, and it reads the `checkpoint.json` beside its genesis. One validator that finds them is enough, since it then dials the present
seats and shows them its own. `propose ledger` also brings a registered peer's validators up to date, with no expulsion.

On real processes the commit was applied with no proposal, by each source alone. With two ledgers the source was the checkpoint, since a devnet's validators share the folder
that its commands keep up to date. With three, it was the third ledger, in a build that did not read the checkpoint.

**With no third ledger and no checkpoint,** the two still did not meet. Once the leavers had exited, nothing listened at any address that either knew, so no exchange could begin. Only keeping an old address alive prevents that.

- A seat's health names the unexpelled ledgers that may not know it: it is no founder, and has not heard from f + 1 of their seats since it started.
- A leaver stays until f + 1 seats name none. Meanwhile it fetches its ledger's handovers, checks them from the founders on, and shows them at its old address.
- A validator also asks there while a ledger does not answer. A leaver has no key, and a faulty ledger chooses its addresses, so the asker sends nothing unless the server agrees to this protocol by name in the TLS handshake.

| other option | what goes wrong |
| --- | --- |
| every leaver stays while any peer is silent | One ledger's outage changes each rotation of the others |
| the last known seat may not be rotated until then | One faulty ledger keeps the others from replacing a stolen key |
| the ledger's state records which epoch each peer knows | It would survive restarts, but needs a new message, and protects only format 6 |

**Cost.** While a ledger is out of reach, each validator of the others makes two more TLS connections every 5 s. If all but f seats are newcomers that have started since it was last reached, leavers run on until it is back or expelled.
They have erased their keys by then, and no rotation waits for them.

**What is left.** The two still need an operator's `checkpoint --seed` if those leavers are stopped by hand on both sides, or if the leavers or f + 1 of the seats run e06120f6.

**Tests.** `TestAValidatorFindsALedgerWhoseKnownSeatsHaveAllGone`, `TestTwoLedgersThatHaveReplacedAllTheirSeatsMeetAgain`, `TestAThirdLedgerCannotMakeUpAnothersValidators`, `TestExpulsionRunbook`,
`TestTwoLedgersAloneMeetAfterReplacingAllTheirSeats`, `TestASeekerSaysNothingToAServerThatIsNoLeaver`, `tools/faults/cut-off-ledgers-never-meet.sh` and `tools/faults/lone-ledgers-never-meet.sh`.
