# A firing that a port had paid was rejected, if its call was dated ahead

**Found by** a tester of 9a9f5233, with the fault script of this name.

**How it showed.** A call whose UUIDv7 was dated 30 s ahead set a timer, which paid through a port. A cut lost both. The call was sent again at
its date, passed for new, and set the same timer. That firing was certified as rejected.

**Cause.** Only a deal with orders of its own had to wait for its date, and every timer that was set since the cut was taken for new.

**Fix.** A call that is dated up to 30 minutes after the reopening may have set its timers before, so they wait until the ports and the peers have
named the lost firings. A call that is dated over 30 minutes ahead sets no timer on its root, so no later id can have paid through one.
A margin of 1 s, as orders have, would have kept a member with a fast clock from all timers, on ledgers that never have a cut. Such a margin on
ledgers with a port alone was tried, and missed a timer that pays through a peer's port. To put off the
firing until the id's date would have let a member put off its own debts.

**Cost.** While a port is silent or has unnamed payments, or a peer that was cut too is closed, the timers of those 30 minutes are in doubt.

**What stays.** A later timer fires, but waits if it reaches a port that is in doubt. The port cannot tell the age of another root's timer, and a
port that is opened again may have paid for a timer that was set before the doubt arose.

**Tests.** `TestAFiringThatAnEarlyIDHasPaidForIsNeverRejected`, `TestOnlyAnIDThatIsFarAheadSetsNoTimer` and
`TestATimerFromLongAfterACutWaitsOnlyAtAPortThatIsInDoubt`.
