# A file lost from the middle of every archive passes `health`

**Found by** a tester.

**How it showed.** `health` passed until a reader met the gap. That reader got an error, and `health` failed from then on.

**Cause.** A segment is taken to reach the next file's name until a read shows otherwise.

**Fix.** A validator reads the last block of each file at each start, and every minute. `recover` does so for each folder, so it mends a gap however far back that is,
and no longer throws away the sound file before it.

**Cost.** About 64 KiB is read of each file. The repeated check takes at most a hundredth of the time.

**Test.** `TestAFileLostFromTheMiddleIsNoticedWithoutAReader`, `TestARecoveryBringsBackAFileFromFarBack`, and `tools/faults/lost-middle-file-passes-health.sh`.
