# A leaver with read-only keys never erased them

**How it showed.** With keys of mode 0400 it exited with 1 at every start, kept its keys, and never lent its history.

**Cause.** It opened them for writing, and then had to remove them.

**Fix.** It makes its own files writable first. In a read-only folder, a key that has been overwritten counts as erased. On a read-only mount it says to destroy them by hand.

**Test.** `TestReadOnlyKeysAreErased` in `internal/ops/config`. **Cost.** None.
