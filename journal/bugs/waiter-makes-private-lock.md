# A command that had waited for a lock made one that other users could not open

**Found by** a tester of the fix for shared network folders. e06120f6 has it too.

**How it showed.** Six users with a umask of 077 ran `checkpoint` at once, and a quarter of the commands failed with "permission denied".

**Cause.** Each retry opened the lock anew, and created it under the user's umask once its holder had removed it.

**Fix.** A retry creates nothing. It begins again, and links a public file into place as the first try does.

**Tests.** `TestALockThatWasWaitedForIsOpenToOtherUsers`, and `tools/faults/waiter-makes-private-lock.sh`.
