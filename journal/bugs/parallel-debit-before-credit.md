# A debit that outran a parallel credit was rejected for good

**Found by** a model that followed leads in the ledger's rules.

**How it showed.** A tree started a debit of 10 and a credit of 10 of one empty balance, side by side. It committed if the credit arrived first, and was
rejected as `insufficient` otherwise.

**Cause.** A debit was judged by what its tree had done so far, though other branches had yet to run.

**Fix.** In a tree of format 4, each call says whether another branch may run beside it. If so, a debit that is not covered waits until its own tree changes
that balance, and the tree is rejected only once every branch has finished or is stuck. A credit that would overflow is treated alike.
`internal/ledger/stuck.go` has the method and its argument.

| dropped option | why |
| --- | --- |
| wait for a fixed time | a slower branch would still lose, and every true rejection would wait as well |
| let the debit through, and check at the commit | a faulty root could commit an overdraft, and the method would go on with money that it lacks |
| never count a parallel credit | it would reject trees that commit today |

**Tests.** `stuck_test.go` in `internal/ledger`, which delivers each tree's messages in several orders.

**Costs and limits.** A true rejection in a parallel branch now waits for the other branches, and then for a round trip to the top of the parallel work. If one of those
needs a missing ledger, the tree is refused instead. Sequential trees pay nothing. When several parallel debits competed for money that was enough only if one of them
went first and paid it back, their order still decided in format 4. From format 5, [they take turns](../branches-take-turns.md).
