# One approval locked the next signer out

Found by a tester of e06120f6.

**How it showed.** Two users approved one file in their group's folder. After the first, the file had that user's own group, and the second could not read it.

**Cause.** The library made the new file in `$TMPDIR`, so it missed its folder's group. Nothing kept the old file's group either.

**Fix.** `durable.Replace` makes the new file in the same folder, and keeps the old one's group, and its owner if the user may. That covers drafts, cuts and checkpoints too.

**Test.** `TestAReplacedFileStaysWithItsGroup`.
