# A debit lends its age to the credit that it waits for

## The problem

Older debits each take a lock and then wait for a younger credit, which needs that lock. Format 4 [cut their waits short](bugs/two-debits-starve-their-credit.md), but each still took its turn,
so forty of them used up the credit's deadline. Debits that ran before its retry found no money on its way, and were rejected for good. This is priority inversion.

## Options

| option | verdict |
| --- | --- |
| Wound the credit, and give its retry the debit's age | It needs no new message, but the debits that run in between are rejected |
| Let any tree that has a reservation pass the queue | Trees that hold nothing could then starve |
| Change the age only on the ledger that has the balance | The lock is usually elsewhere. And two ledgers that disagree on who is older can each decline to wound, which is a deadlock |
| Repeat the loan at every look at the timers, and keep no state | The same disagreement arises when the lender stops |
| Ask the credit's root, which changes the age and tells every participant once | Chosen |

Only a balance's oldest waiter lends, and only to trees that have been there for 500 ms or half of their time, so a pool that runs dry under load sends few loans.
The root passes a loan on with its timers, so a faulty participant can cause one message for each ledger and look. It gains no power, since its own trees can claim any age.

A credit behind 100 debits now commits within 2 s, in `TestNoQueueOfDebitsUsesUpTheDeadlineOfTheirCredit`.
On real processes, a credit behind 60 debits commits with no refusal, and so in the end do all 60.

## What is not restored

A retry after a wait for funds still counts its age from that refusal. We meant to take that out, but a loan does not help a call that only wants the lock: two debits that wait for a credit
which never ends would pass the lock between them for ever. That nobody starves matters more than that every retry keeps its age.

A ledger of format 4 takes no loans, so a tree that has a part there may still wait out its deadline.

The simulator's check of seniority failed at seed 403, where the oldest call was wounded. It now also accepts a wound by a call that has changed a balance for which an older call has waited.

## When a wait ends, at 314880b

A wait for funds ends after 2 s, or once it has taken half of the time that the waiter had left. It also ends when a tree with a reservation on the balance has used half of its
own time, if the waiter is the older or cannot be granted before that tree has ended. The retry's age counts from that refusal. Otherwise two debits that wait for a missing root's credit
could pass a lock between them for ever.

A tree that waits for a lock on a key goes on in the block that frees the key. So does one that waits for funds, or whose wait involves a scan,
unless the block has already spent a quarter of its budget on looking through such waiters. It then goes on at the ledger's next look at its timers.
