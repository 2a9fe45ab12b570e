# Deals that funded their own parallel debits refused each other

**Found by** a tester of e06120f6.

**How it showed.** Each deal paid 100 into an empty account, and paid 60 and 40 out in parallel. Of 200, 8 committed.

**Cause.** Parallel debits asked for their gross sum. Other deals' credits made that uncertain, so each waited and was refused, and no retry took turns.

**Fix.** From format 6 a debit [counts the credits that it follows](../rivals.md), and any doubt leads to turns.

**Cost.** A hold has about 150 more bytes, and a change looks at each stretch of its tree that has changed the balance.

**Test.** `TestDealsThatFundTheirOwnParallelChangesCommitSideBySideAtOnce`.
