# Ten deals a second that used logs on two ledgers deadlocked

**Found by** a tester of b6906678. No release had it.

**How it showed.** Deals from three roots each appended on another ledger and then on their own. At ten a second, a seventh of them were refused
after all their retries, and the median was 6 s.

**Cause.** A turn takes all that its root has waiting, so two roots' turns soon wait for each other. Each tree was wounded by its own age. Both
turns had trees of every age, so both lost nearly all of them, and the retries formed the next deadlock.

**Fix.** A turn is as old as its oldest undecided tree. So only the younger of two turns is wounded, and all of the other commits. The longer
patience for turns is gone.

**Cost.** Such deals still take about four times as long as in format 7, from 30 a second.
[The design's entry](../order-of-logs.md#turns-that-wait-for-each-other) has the options and their numbers.

**Tests.** `TestRootsThatShareLogsKeepUpWithTheirLoad` in `internal/ledger`, and `tools/faults/roots-at-logs-deadlock-under-light-load.sh`.
