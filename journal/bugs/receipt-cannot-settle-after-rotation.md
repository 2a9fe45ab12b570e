# A genuine receipt could not settle a tree whose root had rotated and died

**Found by** a model that tested the operator's tools.

**How it showed.** `propose settle ... commit --receipt` wanted an anchor, which only the dead root could give. The runbook's next step was a guess.

**Cause.** The command verified the receipt before it looked at the root's proof in it.

**Fix.** The proof goes first to the ledger that holds for the tree, which judges it. Only a receipt with no valid proof is verified, as before.

**A regression.** The first version looked only at a call's own receipt, and said that one from `status --receipt` showed no commit. A model that tested the fix found that
(`status-receipt-cannot-settle`). Both kinds are now read, and the test has both.

**Test.** `TestAReceiptSettlesATreeWhoseRootRotatedBeforeItDied`. There is no cost.
