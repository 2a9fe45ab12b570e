# A follower that stood still soon after it began skipped pruned history

**Found by** a model that tested [the fix for followers across a restore](follower-runs-through-restore.md), which caused it. It was never released.

**How it showed.** Followers with no cursor were stopped 3 s after they began, and a payment was made and pruned. They showed later payments, and no error.

**Cause.** After a lapse a follower goes back to its foothold. For its first ten seconds that was "the oldest that is kept", wherever that had since moved.

**Fix.** In Go and TypeScript, the foothold becomes a fixed place with the first stretch, and a mark is fetched at once.

**Test.** `TestAYoungFollowerThatStoodStillSkipsNothingThatWasPruned` in `client`. TypeScript was checked only by the finder's script.

**Cost.** A reader whose first stretch has no entries asks for one more header.
