# `recover --cut` could not be run again in the only folder with data

**Found by** a tester of e06120f6.

**How it showed.** After a kill, and even after it had succeeded, it said "no source has a sound checkpoint".

**Cause.** It replaced its own source part by part, and deleted what it had staged at its next start.

**Fix.** Once all parts are staged it writes a note, and the next run finishes from there. The validator does not start before that. A folder that has the cut
needs no source, and gives other validators what it has set aside.

**Cost.** An interrupted `recover` must be run again before the validator starts.

**Test.** `TestACutIsEnteredAfterAnyInterruption`, and `tools/faults/recover-killed-at-each-step.sh`.
