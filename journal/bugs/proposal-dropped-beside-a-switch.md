# A proposal beside a switch of format is never ordered

**Found by** 6 of 10,000 fresh seeds of `TestWholeValidatorsAcrossASwitch`, from 700001. It is open, and has not been shown on real processes. No other check failed in those 10,000.

**How it showed.** A validator took a proposal, and no block had it in time. In five seeds it was a proposal of format 5, and in four of those the first after the switch.
In 705881 it was the switch itself, on a ledger with two liars.

**Cause, as read.** A validator drops a waiting request that it would no longer take from a peer (`blockpath/requests.go`), and tells nobody. That goes for a switch while it cannot
reach a seat, and for a proposal of format 5 while it has not switched yet. The simulator's stand-in for the API makes neither check, so some of these may be refusals that a real
client would get at once. That has not been confirmed.

**What to do.** If `enact` times out, run it again. A proposal is enacted at most once.

**Test.** `TestAProposalBesideASwitchIsOrdered` pins two seeds, and is expected to fail.
