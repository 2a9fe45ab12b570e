# The standing outcome of a split deal said `committed`

**Found by** a model that tested the fixes to the clients.

**How it showed.** A split deal that was sent again with its arguments in another order got `id_reused`, with a standing outcome of `committed`, which the manual says
to take for the deal's own. Nearby, a call that learnt of its split while it waited saved a receipt that showed only the commit, and `batch --json` had no `dropped_by`.

**Cause.** The standing outcome was described by its status alone. The receipt and the batch's line came from the deciding block.

**Fix.** The standing outcome is `split`, with `dropped_by`, and the reason says so in both SDKs. The command line and the gateway send such a call once more, which
cannot run it again, to get a receipt that shows the split. If that fails, the deciding block's receipt is still given. `batch` reports the later outcome.

Three smaller faults were mended with it. The explorer's list of failures left splits out. Given a deal's terms, `verify` exited with 8 for another call's split in the same file, and now heeds only those with the
deal's id. And `id_reused` said that a refused draft "may yet commit" after it had been withdrawn, which its standing outcome does not show. The reason now allows for that.

**Test.** `TestSettlingTheTreesOfARootThatIsGone` in `cli`, and `callers_test.go` in `client`.
