# An id from a fast clock paid before its date through a timer

**Found by** a tester of 9a9f5233.

**How it showed.** A call that was dated 30 s ahead set a timer, which paid through a port a second later. A cut lost both. The call was sent again
at its date, passed for new, and set the same timer. That firing was certified as rejected, though the bank had paid it.

**Cause.** Only a deal with orders of its own was held back until its id's date.

**Fix.** A root that has a port also holds back a deal that has set a timer there. To put off the firing instead would have let a member delay
a timer by the choice of an id.

**Cost.** On such a ledger, a member whose clock is over 1 s ahead waits for that long to set a timer.

**What is left.** A deal is not held back if its timer is on another ledger, or if the root has no port. That matters only if several ledgers
have lost blocks.

**Tests.** `TestALedgerWithAPortSetsNoTimerBeforeItsCallsDate`, and `tools/faults/early-id-has-paid-timer-rejected.sh`.

**Tried and taken back.** 8abfc3fb also covered a root with no port, by holding up timers that are set by any call dated within 30 minutes of the reopening.
That refused a new call which set a timer while a port had no connector, and `TestAReopeningShowsPortsDelegatesAndTimersAndSetsNoneGoing` failed. Its rule was
reverted, so that case is open. That commit's `early_timers_test.go` shows it.
