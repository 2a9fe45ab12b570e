# The explorer called a healthy ledger troubled, because the viewer was not its member

**Found by** a model that tested the clients.

**How it showed.** The ledger's card said *troubled*, that no validator had answered, and that no tree was open. All seven had answered, and the count was not known.

**Cause.** Every failure to inspect a ledger counted as a problem of that ledger's, and a missing count was shown as zero.

**Fix.** If three validators turn the key away, the card says so. The ledger is then *running*, unless what anyone may ask shows a problem. It is not called *healthy*, since
its holds have not been seen. The heading no longer says that the viewer sees deals there, and no card gives a count that it has not been told.

`calltree health` now also says that the key was turned away. It still exits with 1, so that a monitor whose key is removed does not silently stop checking holds.

**Test.** `explorer-stranger.test.ts`, in a browser and on validator processes. It failed before the fix.

**Cost.** None.
