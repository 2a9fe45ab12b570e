# One member's record stopped every other member's mirror

**Found by** a tester of 356aa418.

**How it showed.** A record took the read rule past its steps. Every mirror was told to list again, that listing failed, and the mirror ended, at
every start.

**Cause.** The changes pass over a record on which the rule fails, and a listing did not.

**Fix.** Such a record counts as unreadable in both. A block says whether all that it has left out is unreadable, and then the mirror does not list at
all. From format 8 a listing may ask to pass over such keys. If a listing of format 7 fails, the mirror goes on with the changes. Nothing that a
member writes begins a listing anew, so nobody can keep one from ending.

**Cost.** A page with such a key is asked for twice. A ledger in format 7 that has one cannot be listed until it has switched. `list` still fails on
it, and names the rule.

**Test.** `TestAListingCanPassOverWhatTheChangesLeaveOut`, `TestNoRecordKeepsAListingFromEnding`, `TestOutsideAListingThatFailsStopsNoOtherLedger`,
and `one-record-stops-every-mirror.sh`.
