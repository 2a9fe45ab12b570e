# A test took an unfinished write for a shipped label

**Found by** CI on a crowded machine.

**How it showed.** `TestADryRunPassesOnceALossOfHistoryIsAccepted` failed with "a source is damaged, and no other makes up for it".

**Cause.** The test was wrong. It waits for a label, and Go's `*` also matches the hidden file in which that is being written. With a slow sync the dry run began before the rename,
read the label before, and rightly reported the gap.

**Fix.** The tests' `shelved` leaves out hidden files, as every reader of a storage does.

**Test.** With each rename held for 60 ms (`strace -f -e inject=renameat,renameat2:delay_enter=60000`), it failed 2 of 2 runs before, and passed 2 of 2 after.
