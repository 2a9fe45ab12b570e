# A holder that lost its acceptance of a root's cut settled on a lost block's receipt

**Found by** a tester who read the code. It was shown in a test of the ledger, and not on running programs.

**How it showed.** A root lost a commit that nobody had heard of, and both holders denied it and aborted. One was then cut back to before it accepted the root's cut, and the root went.
That holder settled the tree as a commit on the lost block's receipt, with no guess.

**Cause.** Accepting a cut takes the root's old validators' authority away, and no deposit recorded that.

**Fix.** A deposit counts each peer's accepted cuts. A ledger that has fewer takes nothing that the root has certified as evidence, until it has accepted those cuts again.

**Cost.** A deposit is sent after each accepted cut. A true receipt from a kept block is refused too, until the cut is accepted again.

**Limits.** As with any revocation, a peer that returns the deposit must have had it. A ledger that cannot check its deposits' tags takes a peer's word for the count.

**Test.** `TestAHolderThatLosesItsRootsCutTakesNoReceiptOfALostBlock` in `internal/ledger`.
