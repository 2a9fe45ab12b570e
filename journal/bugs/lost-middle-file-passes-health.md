# A file lost from the middle of every archive passes `health`

**Found by** a tester. It is **not fixed**.

**How it showed.** `health` passed until a reader met the gap. That reader got an error, and `health` failed from then on.

**Cause.** A segment is taken to reach the next file's name until a read shows otherwise.

**Possible fix.** A slow scrub after each start.

**Test.** `tools/faults/lost-middle-file-passes-health.sh`, which is expected to fail.
