# `recover` failed on another user's readable folder

**Found by** a tester of 356aa418.

**How it showed.** The one surviving folder belonged to another user, was readable by all, and lay on the same disk. `recover` failed with "operation not permitted".

**Cause.** Linux refuses a hard link to a file that the user may not write. We had assumed that Pebble's `LinkOrCopy` copies after any such failure, but it gives up after that one.

**Fix.** The store copies the file then. Every link to another folder's file is made by that one function.

**Cost.** The time and the space of a copy, where the command used to fail.

**Test.** `TestATableThatMayNotBeLinkedIsCopied`.
