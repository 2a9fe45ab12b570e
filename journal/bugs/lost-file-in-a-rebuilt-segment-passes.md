# `recover` called a folder intact that had lost a file of history

**Found by** `TestARecoveryBringsBackAFileFromFarBack`, twice, on a crowded machine.

**Cause.** The folder had stopped just before the others' last checkpoint, so the rebuilt history was taken from another folder, where one file covered many of its own. `recover` looked in
the folder only for the first and the last block of each rebuilt file, and so missed a gap between them.

**Fix.** It follows the folder's own files through the whole of each rebuilt one.

**Test.** `TestAFileThatIsLostFromTheMiddleOfARebuiltSegmentIsMissed`.
