# One user's command made part of a shared network folder private

**Found by** a tester. e06120f6 has no `offered/`.

**How it showed.** One user's command saw a cut. Another's `verify` of a genuine receipt then failed with "permission denied" whenever its ledger was down.

**Cause.** `offered/` was made for its owner alone. A umask of 077 did the same to the cuts in it, to the folder's first checkpoint, and to the lock on that.

**Fix.** What a command keeps in a network folder for all its users does not depend on the umask. Those files can be read by anyone who may enter the folder,
and `offered/` has that folder's mode, and its group and owner as far as the user may give those. Keys stay private, and a file that exists keeps its mode.

**What is left.** A lock that is removed in the instant before another command opens it is made again under that command's umask, until it has saved the checkpoint.

**Tests.** `TestWhatACommandKeepsInANetworkFolderIsOpenToItsOtherUsers`, and the script of this name in `tools/faults`.
