# A timer that a lost call set again under another name fired twice

**Found by** a tester of 8ef39ab1, with `renumbered-timer-collects-twice.sh` and `renumbered-timer-pays-twice.sh`. Loans were collected twice.

**Cause.** A timer's id came from its call and its name. A name from a counter or from the clock differs when the call runs again, so the split
of the first id guarded nothing.

**Fix.** From format 8 the id comes from the call, the method, and the timer's place among those that the call sets for that method. If the id by name is
known to have fired, in lost blocks of an earlier format, the timer takes that one.

**Cost.** A call that set several timers for one method, and set them in another order when it ran again, then had them
[taken for each other](reordered-timers-fire-twice.md).

**Test.** `TestTimersThatHaveAllFiredNeverFireAgainHoweverTheyAreSet`.
