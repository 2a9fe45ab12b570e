# Busy accounts starved a mirror

**Found by** a tester of 356aa418.

**How it showed.** With two distant ledgers whose accounts were nearly empty, the mirror showed nothing for as long as the load lasted.

**Cause.** A debit waited for every held credit that its ledger had applied before it, even one whose payout was held too. Such a credit may be of a
later deal, so the waits chained up to the newest.

**Fix.** A debit waits only if its balance would be shown overdrawn. The funds then go to the debits in the order in which their roots decided them.
The deals that were decided before any moment overdraw nothing, so none waits for a later one. Going by the ledger's own order is not enough, since a
later payout could take what a fee had reserved.

**Cost.** The order rests on the roots' clocks. Where those differ by more than the delay between them, a deal may wait longer, but nothing wrong is
shown.

**Test.** `TestBusyAccountsOnDistantLedgersStarveNoDeal`, `TestOnlyTheDebitsThatTheShownFundsDoNotCoverAreHeld`, and `busy-accounts-starve-mirror.sh`.
