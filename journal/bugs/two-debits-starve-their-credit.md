# Two debits kept the credit that they waited for from its lock

**Found by** a model that ran random parallel trees against a checker of serial orders. e5075f8 has it too.

**How it showed.** Two deals each locked an order and then debited an empty account. A younger deal credited that account and then needed the order. It was refused
at its deadline in four rounds of four, and the debits then ended as `insufficient` or `conflict`.

**Cause.** A wait for funds is outside wound-wait: after 2 s the waiter is refused, even if it is the older. Its retry kept its age, so the two debits handed each other the lock.

**Fix.** In format 4, the age of such a retry counts from its refusal. No credit of four was refused afterwards.

The manual promised that such a wait blocks nobody and ends in a refusal, that a retry keeps its age, and that nobody starves. This case shows that the three cannot
all hold. We gave up the age, as after `unavailable`. The simulator's check of seniority then failed 8 of 40,000 seeds, the first being 3292. It now
dates a call from its last such refusal, and is unchanged for every other call. A second reader had us do that for the call that wounds as well.

**Test.** `TestDebitsThatWaitForACreditDoNotStarveIt` in `internal/ledger`.

**Cost.** Such a retry queues for locks behind the trees that began before its refusal. The credit still waits 2 s for each older debit.

**What stays open.** A model that tested this fix found two cases that remain. Five older debits or more use up the credit's deadline of 10 s. And a debit with a
deadline of about 2 s is refused as `deadline` before its wait for funds ends, so it keeps its age. To renew the age after every `deadline` would starve calls that wait for
locks. Ending a wait for funds at half of the time that is left has not been tried. `TestManyDebitsThatWaitForACreditDoNotUseUpItsDeadline` is expected to fail.
