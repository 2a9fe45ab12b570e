# The explorer kept a deal green after a cut had split or lost it

**Found by** a tester of 2ec11019.

**How it showed.** A deal was open while a cut undid it. The panel said "committed, and applied" for good, beside a list that said "split".

**Cause.** The page took an applied deal for final. It also kept a deal that a later look-up did not find.

**Fix.** While any ledger's listed epochs include a cut, the page keeps looking the chosen deal up. It drops one whose certifying block the cut has lost.
Looking only until no ledger is closed was considered, but a root may hear of a split later than that.

**Cost.** After a cut, an open deal costs one search every 5 s. A split still shows only once the root has heard of it, as in `status`.

**Test.** `explorer-cut.test.ts` in the TypeScript SDK, and the script of this name in `tools/faults`. Both use Chromium.
