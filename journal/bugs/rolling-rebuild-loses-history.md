# Replacing disks one at a time lost all old history

**Found by** a tester of e06120f6.

**How it showed.** Each operator waited for `health` before the next disk was replaced. Afterwards nobody had the old blocks, and `events` exited with 0 without them.

**Cause.** `health` ignored the copying of history, and an archive called everything before its first file pruned.

**Fix.** `health` fails while a seat is copying history that fewer than a quorum have. History that is lost all the same is an error: see [the design](../floor-of-history.md).

**Cost.** `health --wait` may last as long as a copy does.

**Tests.** `TestCopyingHistoryIsAProblemWhileFewHaveIt` and `TestLostHistoryIsAnErrorUntilOperatorsAcceptTheLoss`.
