# After clocks that were behind, a ledger stopped forgetting ids

**Found by** a model that recorded requests under faults.

**How it showed.** A ledger's clocks were a year behind for five seconds. Afterwards, UUIDv7s that were months old ran, and no outcome was retired.

**Cause.** The horizon for ids followed the time back at once, but came forward at only five times real time.

**Fix.** From format 4 the ledger remembers the highest horizon that it has reached, and returns to that as soon as its time allows. Only new ground is paced.

**Test.** `TestIDsAreTooOldAgainOnceClocksThatWereBehindArePutRight` in `internal/ledger`.

**Limit.** A ledger that was founded with its clocks far behind, or was set back before format 4, has no higher horizon to return to. To it, putting the clocks
right looks like a leap ahead, which must stay paced. No id runs twice meanwhile.
