# A peek let dry runs measure a hidden balance

**Found by** a tester of 356aa418.

**How it showed.** A clerk who might read nothing found a balance to the cent in 27 dry runs. The bank peeks at the payer's balance to choose
the order of its calls, and the trace showed that order.

**Cause.** A dry run took a debit of a hidden balance for granted, but gave a peek the true amount.

**Fix.** From format 8 (`HiddenNotPeeked`), such a peek finds 2^53, and counts as a debit that was not judged. The contract may reject the
call because of that amount, so a rejection names the ledger too, in the field that already named an unasked port.

**Cost.** One run of the read rule for each peek at a balance in a dry run. A dry run of a contract that returns what it has peeked at no
longer returns a hidden amount.

**What is left.** `ctx.balance`, scans and records give the truth, since a contract may mean to return it. A trace shows the calls that a
contract has chosen by them. Hiding the trace of every tree that has read hidden data would hide nearly all traces.

**Tests.** `TestADryRunThatPeeksAtAHiddenBalanceFindsItAmpleAndSaysSo`, `TestStatesThatDifferOnlyInHiddenDataGiveAMemberTheSameAnswers`, and
the fault script of this name.
