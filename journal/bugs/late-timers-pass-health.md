# `health` passed while timers were over a minute late

**Found by** a tester of 356aa418, with `late-timers-pass-health.sh`.

**Cause.** The lag was only that of the timers' clock. A backlog does not move it, and a timer counts as stuck only after eight attempts.

**Fix.** Lateness is the age of the oldest timer that is due. That is the head of some line, or the first key of an index of the timers that have been put off.
In format 7 there is no such index, so only the backlog counts. A member's listing still gives the clock's lag, since the age of another's timer is hidden from it.

**Cost.** One more key for a timer that has been put off.

**Tests.** `TestLatenessIsTheAgeOfTheOldestTimerThatIsDue`, `TestHealthWarnsOfATimerThatIsAMinuteLateWhileTheirClockIsRight`.
