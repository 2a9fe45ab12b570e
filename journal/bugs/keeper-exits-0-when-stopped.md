# A keeper that was stopped exited as if its history were safe

**Found by** a model that tested the operator's tools.

**How it showed.** After SIGTERM it exited with 0, after which the manual lets its operator delete its data.

**Cause.** It treated a signal as a seated validator does.

**Fix.** It exits with 1, and its last line says that it is still needed.

**Test.** `TestAKeeperLeavesOnlyWhenItsHistoryWillBeKept` checks how each of its keepers ends.

**Cost and limits.** systemd shows such a unit as failed. A leaver that is stopped before it has become a keeper still exits with 0, so the manual now names the log's line.
