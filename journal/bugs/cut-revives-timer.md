# A cut brought back a timer that had been removed, and it fired

**How it showed.** A loan was repaid, which removed its timer. A cut lost that block. The ledger opened after the maturity, and defaulted the loan before anybody could submit the repayment again.

**Cause.** A lost `unschedule` was taken for a lost write like any other. But a record that comes back does nothing, and a timer acts.

**Fix.** A timer that lost blocks may have removed is held, as a cut suspends delegates and stops ports. Its contract can remove it or set it again, and `propose timers` releases the rest, with exceptions by prefix.
Looking for the whole kind found three more ways in, which are held too:

- The tree that sets the timer is in doubt at the cut, and levelling commits it afterwards. So a timer is dated by the block in which its method ran, and not by its commit.
- The *root* of the repayment is cut, after it has certified the commit and before the timer's ledger has heard. That ledger has lost nothing, and the firing is already waiting for the lock.
- A ledger is founded on the export of an old backup.

| option | why not |
| --- | --- |
| hold only timers whose removal a peer can name | a removal need not leave its ledger, and records do not say what a deal wrote |
| let a timer's party release it | the lender would default a repaid loan, and the borrower would never release an unpaid one |
| release after a fixed time | the ledger would still act on the loss unasked |
| hold only after a cut that admits a loss | liars can hide blocks from a whole cut, and delegates and ports make no such exception |
| put a held timer off by 30 s again and again | a million of them would use the ledger's whole rate of firings. The cursor passes each once, with no write |

**What remains.** Operators who release too soon fire a revived timer. A member who submits a lost `schedule` again gets a live timer, so it should submit the lost removal with it.

**Two `split` events.** Auditors got one for a lost firing from levelling, and another when the timer was removed, since only that step knew the parties. Peers' records of a firing now name them, so there is one event.
Parties now also get it if the cut has lost the timer's setting as well.

**Tests.** `timer_hold_test.go` in `internal/ledger`, the simulator of cuts, and `tools/faults/cut-revives-timer.sh`.
