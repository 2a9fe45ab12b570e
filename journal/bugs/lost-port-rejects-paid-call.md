# A paid call was rejected if the cut had lost the opening of its port

**Found by** a tester of 8ef39ab1, with `lost-port-rejects-paid-call.sh`. The call was certified as `not_found`.

**Cause.** Doubt was kept in each port's book, and there was no book. A port that was opened again began in no doubt.

**Fix.** For a week after a ledger has opened, a call that may be from before waits if it meets a missing port, contract or method. A port that
is opened in that week begins unheard.

**Cost.** In that week a misspelt method under an id with no date gets `too_old`, with the true reason in its text, and a new port holds up such ids
until its first audit. A ledger cannot know of a port that it has lost, so a contract can still reject the paid call before that port is opened again. A root
other than the port's ledger can still refuse it, until the repair.

**Tests.** `TestACallIsNotRejectedForAPortThatACutHasLost` and `TestNoPortIsTakenForLostLongAfterACut`.
