# A proposal on a ledger that was put back hid the revocations that its peers had kept

Found by a tester of f8f3e02b. The code was the same in 356aa418.

**How it showed.** A ledger removed a stolen key, was restored from older images, enacted an unrelated proposal, and was cut. The key worked.

**Cause.** A returned deposit counted as lost only if its version was above the kept one. The fork had used the same versions again.

**Fix.** From format 8 (`DepositsRemembered`), a ledger remembers hashes of the last 1,024 deposits that it has made or heeded, and heeds any
other. We did not simply heed every deposit, since a faulty peer could then replay an old one, and take away what had been granted again.

**Cost.** Up to 30 KB of state. A grant that both histories had taken away, and that the fork gave again, is taken away again.

**What is left.** If two ledgers are cut at once, `notePeers` still goes by version to tell which expulsions the peer is about to regain.
Each ledger regains its own all the same. Of deposits from two lost histories, the higher version gives the lost schedule.

**Tests.** `TestProposalsOnALedgerThatWasPutBackHideNoLostDeposit`, `TestAFaultyPeerPassesNoOutdatedDepositOffAsLost`, and the fault script
of this name.
