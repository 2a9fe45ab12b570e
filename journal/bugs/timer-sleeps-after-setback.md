# A refused timer slept after the clocks were put right

**Found by** a tester of 356aa418, with `timer-sleeps-after-clocks-are-put-right.sh`.

**Cause.** Its retry had a place on the clock that had leapt. So had a timer that was set for "at once" meanwhile.

**Fix.** From format 8 a setback gives a new place to every timer whose place is ahead and is not its own time.

**Cost.** The block of the setback reads every timer that is placed between the two times.

**Test.** `TestTimersAreQueuedAnewWhenTheTimeIsSetBack`.
