# The soak failed on trees that take turns

**Found by** `make soak` at 987a8912, in 13 seeds. We traced 12188 and 27009 of `TestSeedsAcrossASwitch`.

| it said | what had happened | fix |
| --- | --- | --- |
| A tree started again, though its client had not retried | A segment awaited its second call before its first, and changed a balance. The root ran the tree again, though no two segments shared a balance | The product's: [only changes of one balance can cross](child-passes-waiting-parent.md). We first blamed the check and widened it, and have put it back |
| A tree was refused because of a ledger of format 4, and had passed through none | Its root admitted it in the very block that switched, so it had format 4. Its method first ran in a later block, and the check went by that | The check's: it also accepts a tree that started at the very time of a block that its root made in format 4 |

**Tests.** `TestATreeWhoseBranchesShareNoBalanceRunsOnce` and `TestATreeThatIsAdmittedBesideASwitchHasTheOldFormat`.
