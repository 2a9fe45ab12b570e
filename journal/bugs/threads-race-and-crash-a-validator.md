# Two threads used one tree, and a validator crashed

**Found by** a tester of 356aa418.

**How it showed.** With three threads on idle cores, and trees that got many answers in one batch, a validator died of a nil pointer.

**Cause.** A thread reserves a tree a few inputs ahead, to fetch it into the processor's cache. Its trial of an earlier answer for the same tree
took that reservation over, was given up, and freed the tree. The thread went on reading the tree's segments while another thread changed them.

**Fix.** A thread asks whether it still has the reservation before each look. Only that thread can end it, so the answer holds during the look.

**Cost.** One load from a record that has just been fetched, for each look.

**Test.** `TestThreadsChangeNoResultOfBranchesThatClash` in `internal/ledger`, which `tools/race.sh` runs under the race detector. `make mutants`
plants the bug again, and demands that the detector reports it.
