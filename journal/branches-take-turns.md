# A verdict that does not depend on which branch arrives first

## The problem

A balance has 10. One branch of a tree takes 10 and gives it back, and another takes 10. In format 4 the tree committed if the first arrived first, and was rejected
for good otherwise: 8 and 12 of 20 equal calls on real processes. A debit beside the credit that covers it must go on committing.

Whether *some* order of a tree's changes fits is NP-hard even for one balance, and the changes behind a stuck debit are code that has not run. So any rule that always gives
a verdict either rejects some trees that have an order, or commits some that have none.

## Options

| option | why not |
| --- | --- |
| A debit counts only the credits that are ordered before it | It is the simplest, and would delete the protocol for stuck branches. It rejects a debit beside its credit |
| Let every debit through, and judge the net at the end | Two empty balances can then fund each other within one tree, and a method goes on with money that it lacks |
| Let a debit through if its own past and the tree's credits cover it, and judge the net at the end | This was the first plan, since it is monotone and so has one result. But two parallel debits can each spend the same 10, a third branch can collect the 20 and pay it back, and nesting multiplies that. It also needs a vote that is withheld until the tree has ended |
| Demand that every debit fits even if all its rivals go first | It rejects a fee of 5 followed by a credit of 100, beside a debit of 50, which commits in every order today. And one ledger cannot see that a credit depends on a debit by way of another ledger's balance, so timing still decides some trees |
| Reject only if no rival got there first, and otherwise refuse | Two parallel debits that are simply too large would never get a verdict |
| Always make parallel branches take turns | Right, but it puts a round trip before each change in every insured sale |
| Run freely, and take turns only in a retry, if the order could have mattered | Chosen |

The first five were argued through with counterexamples, and not built.

## The rule

**A tree ends as it would if its branches took turns at changing balances, in the order in which they were started.** It is the trick of optimistic parallel executors: the meaning
is sequential, and a run in any other order counts only if it could not have differed.

*Why a free run agrees with it.* Granting a change can harm another branch only if both move one balance the same way, and neither is ordered before the other. A hold notices such a pair,
and from then on reserves the tree's whole total in that direction, as if none of its changes in the other direction had been made. If that fits, no order can ever be short there. If it does not, the
attempt is refused. On all other balances, running a step never disables another, so every order reaches the same end.

*Why a run in turn has one result.* Nothing changes a balance until all the parallel work is stuck, and that state is the same however messages were delayed. One ledger then
serves its waiting segments in the order of their paths. The protocol that finds stuck branches already had the reports and the word from the top, so this adds one bit to each.

Every commit is a real order in which no balance leaves its range, so no money is made. The escrow against other trees is unchanged.

## Details that mattered

- A turn serves all of a ledger's waiting segments. One turn for each segment would take 40 round trips for a payroll of 40 that is short, and miss its deadline at every attempt.
- A turn ends when its segment starts or awaits a call, and not when it blocks. Whether a wait blocks depends on timing.
- The flag travels in each call, and is dropped on the way to a ledger of format 4, which could not pass the reports on. Such a tree's totals are then incomplete. A first version
  reserved less than the debit itself in that case, which a faulty ledger could have used to overdraw. `TestNoMixOfChangesLeavesTheRange` covers it.
- A dry run leaves no memo, so it takes turns from its second attempt on. A draft's rehearsal has only one attempt, and always takes turns.

## Evidence

`TestARandomTreeEndsTheSameInEveryOrderOfArrival` runs random trees in four orders of delivery each, and compares them with a search of all orders of their changes. The verdicts must agree,
a tree may commit only if some order fits, and it must commit if all do. The simulator's `TestTwinSeeds` runs equal trees on equal balances under all its faults, and has two planted bugs.
Of 1,500 random trees, 564 fitted in every order and 818 in none. The other 118 fitted in only some, and 55 of those committed. On real processes, the 20 equal calls all commit.

## Costs and limits

- A tree whose parallel debits need its own credits, or are too large together, takes a second attempt, and a round trip for each round. That includes a tree that first credits
  a balance and then spends that in parallel. Counting such credits would save the retry, at the price of more state in every hold.
- A tree that fits only against the order of its starts is now always rejected. Its author can swap the two starts.
- Another tree's commit between two turns can still change which branch is short. That is a race between trees, and the order that results is a real one.
- Each hold has 80 more bytes.

## The rules in detail, as of 0.7.0

| in a tree that takes turns, if | then |
| --- | --- |
| a branch reaches a balance after a later one, and the changes may not fit both in that order and in the order of the starts | the root runs the tree again within the same attempt and deadline, with a round for each turn. Many turns on a distant ledger need a longer deadline |
| two changes reach a balance against the order of the starts, or a parent and a call that it has not awaited both change one | the tree commits if every change fits. It is not rejected before the root has run it again in that way |
| a debit has waited in vain for other trees | it lets the later branches go first. The tree commits if they cover it, and is otherwise refused as `conflict` |
