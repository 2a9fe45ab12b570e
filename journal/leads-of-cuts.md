# Leads about cuts

Testers and fixers of format 6 left these. None in the first table has been shown to be a bug, or to be none.

| lead | source |
| --- | --- |
| A co-signed call that was rejected in attempt 2 was recorded as attempt 1 when it was sent again. Its verdict and height were right | One recorded run, with changes of size |
| Three holders were cut to before their expulsion of a root, and one came back without it | One recorded run, at 2ec11019 |
| "drops an old round trip" in `explorer-truth.test.ts` ran out of its deals' patience | Once, on four very crowded cores |
| A root that loses its listed marks in its own cut may name a false split | Reading `unlisted.go` |
| `batch` takes a rejected query for a ledger without that member, which may hide a used prefix | Reading `checkOtherRoots` |

## Followed up

| lead | verdict |
| --- | --- |
| A cut admitted a loss though the folders had survived. They were killed during a change of scheme | Fixed: [the block of a handover was left out](bugs/cut-drops-block-of-handover.md). It is now kept, and the cut still admits a loss |
| Commits that only a passed-off block has may never reach the peer | Fixed: [commit-under-a-used-batch-number](bugs/commit-under-a-used-batch-number.md) |
| A rival's receipt from the present epoch may condemn a sound checkpoint | Fixed: [rivals-receipt-condemns-sound-checkpoint](bugs/rivals-receipt-condemns-sound-checkpoint.md) |
| Below a cut's full list, a liar may give a copier a true header with junk signatures | Fixed: [copier-keeps-false-signatures](bugs/copier-keeps-false-signatures.md) |
| A confirmed deal was on neither ledger after its root's cut admitted a loss | No bug if it was only saved: a cut undoes a commit that had reached no peer, and the call can be sent again. One that had is named as split. `TestACommitIsOnNeitherLedgerOnlyIfItHadReachedNoPeer`. The run's record is gone |
