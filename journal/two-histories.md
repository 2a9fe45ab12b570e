# Who chooses between two histories

**The problem.** Machines that are put back, and rival cuts, give a ledger two histories, and each may have confirmed calls. `recover` took the newest
state, or its own, and then compared only shipped backups with it. So a rival's backup replaced four sound folders, and a backup in a later epoch hid the
folders' calls. Each earlier fix had added one more pair to compare.

**The rule: `recover` goes on only if everything that it is shown lies on one history, or the operators name one with `--keep`.** Every header has a running
digest of all the blocks up to it, so one height is enough to compare anything with the rebuilt ledger: a source's last certificate, its checkpoint, its log,
a receipt, or the handovers that a key has noted. What cannot be compared counts as apart. Two things are no second history: blocks that the kept history's
own cuts have given up, and blocks with no leaves.

| option | why not |
| --- | --- |
| the newest wins, or the operator's own | those were the two bugs |
| the history with more operators wins | put-back machines are the majority, and the backup has the calls that they forgot |
| compare with the rebuilt archive | it is filled from all the sources, so a source of another history agrees with itself |
| name a history by a source's name | paths differ between operators, and a validator's folder and its backup may be on different histories |
| ask about empty blocks too | tried first, as it is simpler. Every put-back then asked, since the machines order a block or two before a witness stops them |

A history is listed by rebuilding one source alone, and comparing the rest with that. It costs one more load of the state for each source, and only when they disagree.
Giving up a history of the same cut takes a new cut, since only that tells members that their receipts are void.

**Wrong guesses.** A signed cut seemed to need no choice. But a folder of the other history shares an old checkpoint with the backup, replayed its own blocks
first, and called the backup damaged. Entering a cut now tries each history until one gives the signed hash. Handovers were followed by their signatures
alone, and rivals have the same validators, so a new cut could have followed one rival's cut and then the other's. Each link must now name the cut before it.

**No cut claims to be whole.** Four signers and a block's five may share only the two liars, so the claim was never a proof. With it went `--admit-loss`, the check
of who may sign, and the second cut after a peer had shown a later block. The refusal to enter a cut twice stays, since that would begin a second history.

## The search

`TestNoSeriesOfDisastersLosesACallUnasked` runs five validators, a backup and a member through seven disasters: images, put-backs, lost disks, crashes, outages of the
storage, new backup keys and rotations. Operators follow the runbook, and choose at random when they are asked, so rival cuts arise by themselves. A contract lists every
call of its history. No call that a source had may be lost unless a history was named or an earlier cut had given it up, no ledger may confirm a call beside a witness of
a lost one, and the storage may lose no block. A seed takes about 7 s of CPU, since the validators are real, and it fixes the disasters but not the timing.

| it found | the fix |
| --- | --- |
| a history that only logs had, after every state was lost, could not be named | such a source borrows another's state |
| with two rivals that no source had a state of, each choice brought back the other | a cut that is left out is no longer followed, and the rest is compared again |
| a receipt that a cut had given up, from a later epoch, refused every new cut | a block from before the latest cut says nothing of how far the ledger has gone |
| a receipt of a lost history made sound folders look damaged | a source's own certificates come first |
| a log's other block passed where the header had no mark of its payload | the payloads themselves are compared |
| `/health` did not say why a running ledger stood still once its backup had shown a cut | it says so |
| a cut that was drafted from before the ledger's own latest cut did not stop it, though it named that cut among its earlier ones | it does |
| a backup did not stop a ledger that had changed a seat since it was put back | [it shows the handover at which they parted](bugs/backup-misses-put-back-that-changed-a-seat.md) |

## What counts as another history

`recover` compares every folder, backup and receipt. They must all lie on one history, apart from empty blocks, and blocks that this history's
own cuts have given up. A receipt beyond the last block counts as another history if its time is earlier than that block's, and otherwise as
a missing block. A history's name stands for the last block of one source, which is why operators may see different names.
