# `recover` brought no history back to a sound folder

**Found by** a tester, who followed the warning about missing history.

**How it showed.** Every archive lacked a file that the backup had. `recover` left each folder as it was, and exited with 0.

**Cause.** A folder was judged by its state and its log alone.

**Fix.** A folder is also restored, with its votes, if the rebuilt archive has blocks that it lacks above its floor.

**Cost.** Its old contents are set aside, also if it was only still copying history. Only the newest 64 files are read, so a file that is lost from between two older ones is not noticed.

**Test.** `TestARecoveryBringsBackHistoryThatASoundFolderLacks`, and `tools/faults/recover-brings-back-no-history.sh`.
