# A clearing run that fits in every order never committed

**Found by** a tester of format 6, before its release.

**How it showed.** Each of 60 branches paid 100 into an empty account, took 1, made a call, and took 99. With 50 ms between the ledgers, every attempt passed its deadline. Format 5 took a second.

**Cause.** A rival's debit was weighed without the credit before its call. The tree seemed to depend on its order, and ran with a round trip for each of 120 turns.

**Fix.** Debits [claim the credits that they follow](../rivals.md), and no order needs more than is left unmatched. The run takes no turns.

**Cost.** 32 more bytes for each stretch of a hold.

**Test.** `TestBranchesThatBringTheirOwnMoneyTakeNoTurns`. `TestNoOrderNeedsMoreThanAChangeIsWeighedAt` checks the bounds against every order of random trees.
