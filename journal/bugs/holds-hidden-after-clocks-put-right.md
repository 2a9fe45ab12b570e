# Stranded holds had negative ages after clocks were put right, and `in-doubt` hid them

**Found by** a model that tested the clients and the explorer.

**How it showed.** A ledger took a hold while its clocks were four minutes ahead. Once they were right, `holds` gave its age as −3m34s, and `in-doubt` said "None."

**Cause.** An age was the ledger's time less the hold's date, which was not set back with it.

**Fix.** A hold from before a setback is given the age of its tree on that ledger, by the clock that skips leaps. No state changes.

**Test.** `TestAHoldGoesOnAgeingOnceClocksThatWereAheadArePutRight` in `internal/ledger`.
