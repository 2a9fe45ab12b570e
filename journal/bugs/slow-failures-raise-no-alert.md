# A loop of crashes, or slow failures of storage, raised no alert

**Found by** a tester of e06120f6.

**How it showed.** A validator that was up again within 30 s of each crash raised nothing. Nor did requests to storage that each took over 10 s to fail.

**Cause.** Each start reset the alerts' timers, and the failures stayed below the rate that `BackupBehind` asks for.

**Fix.** `ValidatorDown` also fires after four restarts in 15 minutes, and `BackupBehind` when failures have gone on for about that long.

**Cost.** `ValidatorDown` stays on for up to 15 minutes after such a loop.

**Test.** `deploy/alerts_test.yml`, which CI runs with `promtool`.
