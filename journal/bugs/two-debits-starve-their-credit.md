# Two debits kept the credit that they waited for from its lock

**Found by** a model that ran random parallel trees against a checker of serial orders. e5075f8 has it too.

**How it showed.** Two deals each locked an order and then debited an empty account. A younger deal credited that account and then needed the order. It was refused
at its deadline in four rounds of four, and the debits then ended as `insufficient` or `conflict`.

**Cause.** A wait for funds is outside wound-wait: after 2 s the waiter is refused, even if it is the older. Its retry kept its age, so the two debits handed each other the lock.

**Fix.** In format 4, the age of such a retry counts from its refusal. No credit of four was refused afterwards.

The simulator's check of seniority then failed 8 of 40,000 seeds, the first being 3292. It now
dates a call from its last such refusal, and is unchanged for every other call. A second reader had us do that for the call that wounds as well.

**A second fix.** A model that tested the first found two cases that remained. Five older debits or more used up the credit's deadline of 10 s, at 2 s each. And a debit with a
deadline of about 2 s was refused as `deadline` before its wait for funds ended, so it kept its age. A wait now also ends once it has taken half of the time that the waiter
had left, or once the waiter needs a tree that has used half of its own (`internal/ledger/funds_wait.go`). Halving only the waiter's time would not have helped a credit
whose debits have long deadlines.

On real processes, a credit behind six debits was refused after 10.2 s before, and commits after 6.4 s now, as do all six. Behind three debits with deadlines
of 2 s, it took 10.0 s, and committed only once their clients had given up. It now takes 3.0 s, and they commit too.

**Why a retry cannot keep its age here.** e5075f8 promised three things: a debit that depends on an undecided tree waits and is refused as `conflict`, trees queue
by an age that a retry keeps, and nobody starves. Take a credit whose root has gone missing, so that no ledger may decide it. Two debits depend on it, and each first locks one record.
Neither can be granted or rejected, so each is refused and sent again for as long as the root is away. While one has the lock, the other's retry joins the queue. If it has kept its age,
it is ahead of every call that began later, and such a call never gets the record, though it has nothing to do with the missing ledger. So any fix must let some younger
tree pass the retry. Ours lets only those pass that had begun before the refusal.

| dropped option | why |
| --- | --- |
| have the debit wound the younger credit | A missing root wounds nothing. Where it works, the debits are rejected for good, though their money was on its way |
| lend the debit's age to the credit | It lets the credit pass, but not the unrelated call above. It also needs new messages to every ledger of the credit's tree |
| keep the age, and hold the retry back until the credit has ended | That keeps the promise only in name, since every call passes a retry that is held back |
| renew the age after every `deadline` | Calls that wait for locks would starve |

The wait cannot always be 2 s either. Five such waits in turn are a whole default deadline, and a debit with a shorter deadline cannot wait that long.

**Tests.** `funds_wait_test.go` in `internal/ledger`.

**Costs and limits.** Such a retry queues for locks behind the trees that began before its refusal. A debit that needs a slow credit is refused sooner in the second half
of that credit's time. Each look at the timers walks once over the holders of each balance that has waiters. The credit still waits up to half of its deadline, and then
for each older debit's own round trip and up to 200 ms more. A queue of over twenty debits can thus outlast a deadline of 10 s, as any long queue for a lock can. The credit's
retry then keeps its age, and is ahead of every debit that has had its turn. But a debit that runs between the refusal and the retry finds no money on its way, and is rejected.
Format 5 ends that, by [lending the debit's age](../lending-age.md) as well.
