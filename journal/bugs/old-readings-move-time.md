# One wrong clock moved a ledger's time

**Found by** a model that recorded clients' requests under faults.

**How it showed.** Three validators' clocks went two hours ahead, one after another, and each was put right before the next. With the third, the
ledger's time leapt, and the calls in that block were rejected for good as `expired`.

**Cause.** The ledger kept each seat's last reading, and took the third highest. A leader carries only the three highest fresh readings, so a
seat whose clock was put right, to a little behind the others, was never heard again. Its reading from the future stayed.

**Fix.** From format 4, whenever the time changes, the readings above it are lowered to it. Taking the time from one block's readings alone
was considered and dropped: a lying leader could then content every seat in turn, two at a time, while the time stood still. There is no cost.

A lying leader can still put the wrong reading into a later block again, until a newer one of that seat has been in one. With two liars, that
makes three seats which have signed a false time, and that is past what a ledger survives.

**Test.** `TestReadingsOfClocksThatWereOnceAheadDoNotAddUp`, which also holds format 3 to its old result.
