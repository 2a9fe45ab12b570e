# After a cut, a mirror dropped a split deal whose other part had left no row

**Found by** a tester of 6d298254. A title was deleted on one ledger, and its insertion on the root was lost. The mirror had no deal and no split. 356aa418 does the same.

**Cause.** A deal of a lost block stayed only if an event, a posting or a record referred to it. A deletion, or a write that has since been replaced, leaves none.

**Fix.** It also stays if `parts` has another part of it, or if it was left out.

**Cost.** A deal that was left out stays in `splits`, as not certain, even if a cut has lost all of it.

**Test.** `TestOutsideADealWhoseOtherPartHasNoRowsOutlastsACut`, and `mirror-forgets-split-that-deleted.sh`.
