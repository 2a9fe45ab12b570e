# A paid call was rejected if the cut had lost the opening of its port

**Found by** a tester of 8ef39ab1, with `lost-port-rejects-paid-call.sh`. The call was certified as `not_found`.

**Cause.** Doubt was kept in each port's book, and there was no book. A port that was opened again began in no doubt, and other roots had
already been told that there was nothing to wait for.

**Fix.** The count of ports is a grant, which the opening of another takes away. So a peer's deposit shows that a port is lost, and no old call is
decided until it is back. The operators confirm that count before the ledger opens, and a root that was cut too waits until they have. For a week after
that, an old call waits if it meets a missing port, contract or method, and a port that is opened begins unheard, which other roots are told.

**Cost.** In that week a misspelt method under an id with no date gets `too_old`, with the true reason in its text, and a new port holds up such ids
until its first audit. Operators who do not want a lost port must open it all the same, and may open it closed.

**What is left.** If no peer has a deposit from after the opening, all that the ledger has or can be told is the same as if there had been no port.
Only its operators know better. If they confirm the wrong count, a contract can reject the paid call. The same holds at a founding whose plan omits
the port, and if they make up the count with another port.

**Tests.** `TestNoOldCallIsDecidedWhileADepositShowsThatAPortIsLost`, `TestAnotherRootWaitsForThePortsLedgerToOpenAndForAPortThatIsOpenedAgain` and
`TestACallIsNotRejectedForAPortThatACutHasLost`. `TestOperatorsWhoConfirmTooFewPortsHaveAPaidCallRejected` is expected to fail.
