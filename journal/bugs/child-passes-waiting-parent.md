# A child passed its waiting parent, and a covered deal was rejected

**Found by** a tester's recorded check at 987a8912. One of its two deals commits at e06120f6.

**How it showed.** A method starts a payment, calls a branch that deposits and tells another ledger, and then takes a fee. It was rejected as `insufficient`, though all fits if the parent goes first.

**Cause.** The payment went on in a round that its parent had left. Only two shapes of crossing were noted, [an early credit](late-credit-jumps-the-turns.md) and [a parent that passes its call](parent-overtakes-earlier-branch.md).
And a segment that was alone by then was rejected at once, whatever had been noted.

**Fix.** One rule replaces both shapes: a change crosses if its balance has had one that it does not follow, and that is not of an earlier branch. The note travels down with calls as well as up with results.
A tree that has it is run again with a round for each turn before it is rejected. The tester's two lines would have left 11 of 7,000 random trees wrongly rejected.

**Cost.** More true overdrafts take a round trip for each turn: those in which a parent and its child change one balance, or credits arrive out of order.

**Test.** `TestABranchThatIsPassedWhileAwayCostsNoDealItsCommit`, and `tools/faults/child-passes-waiting-parent.sh`.
