# Going back a release hid the history in storage

**Found by** a tester of e06120f6.

**How it showed.** After validators with `local_history_mib` had gone back to 397c831, `events` gave only the newest calls, and exited with 0.

**Cause.** History left the disk in format 4, and that release takes it for pruned.

**Fix.** No history moves to storage before format 5.

**Cost.** Disks grow until the switch.

**Tests.** `TestNothingLeavesTheDiskWhileTheValidatorMayGoBackARelease`.
