# A second credit let older debits starve the first

**Found by** a model that tested the ledger's fixes. The [fix for starved credits](two-debits-starve-their-credit.md) had left this case out.

**How it showed.** Eight debits of 10 each locked an order and then waited for funds. A younger credit of 1,000 had reserved its money and needed the order. So had
a second credit of 10, with a longer deadline. On real processes the first credit was refused as `deadline` after 10.1 s, and seven debits were rejected
as `insufficient`. Without the second credit, all committed.

**Cause.** A waiter gave way to a tree that was short of time only if it could not be granted without that tree. The second credit would have covered any one
debit, so none needed the first, and each waited its whole 2 s with the lock.

**Fix.** In format 4, a waiter also gives way to any younger tree that is short of time and has a reservation on the balance (`IsAheadOfOneOf` in
`internal/ledger/hold/group.go`). Only an older waiter can keep a tree from a lock, since a younger one is wounded. The rule only ends waits, as `conflict`, so it
grants and rejects nothing. On real processes the first credit now commits after 6.8 s, as it does with no second credit, and so do all the debits.
The simulator passed 12,000 seeds with its checks unchanged.

| dropped option | why |
| --- | --- |
| give way if the tree is needed, or would be enough by itself | A credit that is neither, such as one of 5 for debits of 10, still starves |
| give way to every tree that is short of time, whatever its age | One slow tree would cut short every wait on its balance, retries included, for up to five minutes |
| keep only the new rule | Two trees can wait for each other's funds, and nobody is wounded there. A stream of younger debits could then keep a slow tree from committing |
| refuse the waiter at once, and not at the next look at the timers | It saves up to 200 ms for each debit, but each still takes a round trip, so a longer queue does the same harm |

**Tests.** `TestASecondCreditDoesNotLetDebitsStarveTheFirst` and `TestADebitGivesWayOnlyOnceToATreeThatItDoesNotNeed`, in `internal/ledger`. Both fail without the fix.

**Costs and limits.** The ledger that has the balance cannot see the waiter's locks elsewhere. So a debit can be refused early for a slow, younger tree that needs none of them. Its retry
is younger than that tree, unless the tree's root has its clock ahead, and then waits as usual. The walk over a balance's holders is the one that was already made.

A credit behind many older debits still starved, until [format 5](../lending-age.md). There the time goes on the debits' own turns at the lock, and no rule about waits for funds can save that.
The credit would have to overtake older trees, which wound-wait forbids.
