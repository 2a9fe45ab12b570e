# The simulator misjudged two sound trees

**Found by** `make soak` at 987a8912, in twelve seeds. We traced 12188 and 27009 of `TestSeedsAcrossASwitch`. The other ten have the same messages, and pass with the same two changes.

| it said | what had happened | it now demands |
| --- | --- | --- |
| A tree started again, though its client had not retried | A segment that was in turn awaited its second call before its first, and changed a balance. The first call was then short. No two segments shared a balance, but the ledger cannot know that when it makes the change, so the root rightly ran the tree again | Two segments share a balance, or one that is in turn has changed a balance after passing its own call |
| A tree was refused because of a ledger of format 4, and had passed through none | Its root admitted it in the very block that switched, so it had format 4. Its method first ran in a later block, and the check went by that | A ledger on its way seemed old, or it started no later than its root's last block in format 4 |

The ledger has not changed. Both checks are new with format 6, and their other bounds stand. The default seeds still catch a root that runs a tree again after any change in turn, and a ledger that blames format 4 for every competing branch.

**Tests.** `TestATreeThatPassesItsOwnCallMayRunAgain` and `TestATreeThatIsAdmittedBesideASwitchHasTheOldFormat`.
