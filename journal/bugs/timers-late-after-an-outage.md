# Timers were five hours late after an outage of two days

**Found by** the timers' author, and listed by a reviewer of 356aa418.

**Cause.** A ledger cannot tell an outage from a leap of all its clocks, so its timers catch up only ten times as fast as time passes. Nobody could tell it.

**Fix.** From format 8, `propose timers --catch-up` moves the timers' clock to a time that the approvers have seen, and never past the ledger's own.
Catching up unasked would let wrong clocks default every loan.

**Cost.** A round of approvals. Without it the timers are as late as before.

**Test.** `TestOperatorsCanHaveTimersCatchUpAfterAnOutage`.
