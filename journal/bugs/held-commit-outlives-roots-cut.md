# A commit that waited behind a fence outlived its root's cut

**Found by** a tester, with `tools/faults/held-commit-outlives-roots-cut.sh`.

**How it showed.** A sale's commit reached only the port, behind the fence of another deal. The shop lost the commit in a cut, and the bank aborted on the shop's word.
The port then settled the sale as a commit with no guess, so two healthy ledgers ended it on different sides.

**Cause.** The port had noted the commit on the tree. Accepting the cut threw the batch away and kept the note. The port did not show it to the root, which took that for a denial, and a settlement took it for the root's certified word.

**Fix.** In format 6, accepting a root's cut settles each tree whose commit is so noted. No fence stands by then, and a settlement on that note needs no guess. The root hears of it as of any settled commit, so the other holders follow.
Forgetting the note would undo a decision that another holder may have followed. Sending only the proof would let the root open without the id, and run the call again.

**Limit.** A holder that accepts the cut in format 5 must compute what the last release does, so it keeps the note. It can then settle on that note with no guess, after a holder in format 6 has aborted.
Such a ledger now [takes only its switch](../only-new-formats-run.md), as `TestAHolderInFormatFiveAcceptsNoCutUntilItHasSwitched` shows.

**Cost.** One pass over the root's trees for each accepted cut.

**Test.** `TestACommitThatAFenceHasHeldUpIsNotDeniedAfterItsRootsCut` in `internal/ledger`.
