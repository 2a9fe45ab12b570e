# A fence hid the root's commit, so a guess split a deal whose commit had arrived

**Found by** a model that tested settlements.

**How it showed.** A guess had fenced a tree on `tax`. The root came back for ten seconds, reached only `tax`, and died. `propose settle ... commit` then said that no ledger
had a proof, and `bank` was allowed to abort. The healthy ledgers agreed with each other, but the deal was split from its root.

**Cause.** The fenced ledger left the batch unconsumed and kept nothing of it, so it answered as if it had heard nothing. That also hid the commits of other trees in or behind
that batch, even those for which it was the first holder.

**Fix.** The batches stay unconsumed, but a ledger with a fence reads all that are delivered, and notes each commit and its proof on the tree. It gives them out when it is asked
about the tree, and the command treats them as it does a receipt. A ledger also refuses to abort an unfenced tree whose proof it holds, which covers a commit that arrives just
before the abort is enacted. A fenced tree can still be aborted, since it must follow a ledger that has already guessed.

**Tests.** `TestAFenceDoesNotHideTheCommitsThatItHoldsUp`, and five cases of `TestASettlementMustAgreeWithWhatIsKnown`. On real processes the abort is now refused.

**Cost.** A tree that is held up keeps its proof, and the batches behind a fence are decoded on each retry, within the block's room for that root.

## When the commit lay further behind

**How it showed.** Only as much of the stream is read as one block can take. With 11 MB of calls between a fenced tree's commit and another's, the second was aborted as a guess.

**Fix.** A delivery's certificate says how many batches there are. While some that a fence has held up are unread, the ledger says so of every tree whose commit it has not found.
The command then refuses a first guess on any holder, and the ledger itself refuses one for an unfenced tree.

This must not let a faulty root keep its holds for ever. So it never applies to the tree that holds up the stream, which can always be settled, and it ends a minute after that
settlement. By then the ledger has consumed what its validators held, and what a root that is gone has not sent has not arrived.

**Tests.** `TestNoGuessIsMadeWhileAFenceMayHideTheCommit`, `TestAGuessMayBeMadeOnceAllBehindAFenceHasBeenRead`, and five more cases of `TestASettlementMustAgreeWithWhatIsKnown`. On validator
processes the guess was refused, and both ledgers later committed the tree.

**Cost and limits.** Such trees are settled in the order of the stream, with up to a minute's wait. A backlog that is still on its way after that minute does not stop a guess.
