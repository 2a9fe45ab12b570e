# The explorer went on showing a split deal as committed

**Found by** a model that tested the clients.

**How it showed.** A deal that had been picked or searched for while it was committed stayed so on the page after its split.

**Cause.** The page took a commit for final, and stopped looking it up.

**Fix.** It looks a commit up until its root says that every ledger has applied it.

**Test.** `explorer-split.test.ts` in the TypeScript SDK, which splits a deal on a devnet while Chromium shows it.

**Cost.** Picking a committed deal makes at least one search.
