# Weighing parallel debits

Format 5 let [branches run freely](branches-take-turns.md) only if the balance covered the gross sum of their debits, and reserved that sum. Deals that funded themselves then waited
for each other, and a stranded one blocked money that it could never take.

**A debit with a rival must fit after the changes that it follows, even while every branch beside it is at its lowest. If that is in any doubt, the tree takes turns.**

| option | why not |
| --- | --- |
| Run freely, and take turns only in place of a rejection | It deletes the most code, but a tree that fits in only some orders would commit or not by arrival. That breaks guarantee 2 |
| Count only the credits that precede all the debits | It fails for two rounds of clearing in one tree, and for branches that each bring their own money |
| Check the worst order, and reserve only what is used | Another tree could take the difference and come first in the serial order, where the order of starts no longer fits. So the difference is kept until the root goes missing |
| Wait when a rival's need depends on other trees | The wait may be for a missing root, while the order of starts would have fitted without it |

The worst order has two bounds, and the lower counts. Adding up the peaks of the stretches beside a debit suits branches that borrow and repay. But a call parts a credit from the debit that it funds,
which [made a clearing run take turns](bugs/clearing-run-never-meets-deadline.md). So debits also claim the credits that they follow, each once, and no order takes more than is left unmatched.
Weighing each segment as a whole would have missed a credit made by a callee. Neither bound is exact, so some trees take turns although every order fits.

## Turns

A round serves all the segments that wait on one ledger, so a later branch could get to a balance before an earlier one's call.
Taking back the promised turns whenever one starts a call would mend that. But a short payroll of 40, where each branch debits and then calls, would need 40 round trips for its rejection.
So a round [takes in only what its own ledger can run](bugs/many-turns-outlast-deadline.md), the same weighing notices when a later branch has gone first and that could matter, and only then is the tree run with a round for each turn.

The root does that within the attempt, as it does the first escalation of a co-signed call. A first version started the new tree at once. The simulator could not tell the two trees apart,
and nor could a settlement, which matches a receipt to a tree by the time of its start. The new tree therefore starts at least a millisecond later.

A debit that depends on other trees keeps its turn for the usual wait, and only then lets others pass. Passing at once would have turned every wait on a tight pool into a refusal.
