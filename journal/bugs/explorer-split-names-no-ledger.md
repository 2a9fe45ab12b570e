# The explorer did not say which ledgers had dropped a split deal

**Found by** a model that tested the clients.

**How it showed.** Once every holder had answered the root, a split deal stood above a green tree, with no ledger and no reason. A page that was opened earlier kept "and perhaps on tax" for good.

**Cause.** The reason was set only while some holder was silent, and the page took every split for final.

**Fix.** Every split that is looked up has its reason. The page looks a split up again until the root has heard from every holder.

**Test.** `explorer-split.test.ts`, in Chromium.

**Cost.** A page keeps asking about its chosen deal while a holder is silent.
