# A follower that stood still soon after it began skipped pruned history

**Found by** a model that tested [the fix for followers across a restore](follower-runs-through-restore.md), which caused it. It was never released.

**How it showed.** Followers with no cursor were stopped 3 s after they began, and a payment was made and pruned. They showed later payments, and no error.

**Cause.** After a lapse a follower went back to its foothold. For its first ten seconds that was "the oldest that is kept", wherever that had since moved.

**Fix.** In Go and TypeScript, a follower never skips again once it has had a stretch. Lapses have since given way to marks.

**Test.** `TestAYoungFollowerThatStoodStillSkipsNothingThatWasPruned` in `client`, and `pruned.test.ts` in the TypeScript SDK.

**Cost.** None.
