# After a cut, an expulsion aborted a deal that the expelled ledger had applied

A tester of e06120f6 found it among the stated limits of a cut.

**How it showed.** A root committed a deal, told one participant, and lost those blocks. That participant was away, so the root expelled it in order to open. The other participant aborted the deal with no warning,
at once if it was in format 5, and otherwise when it expelled the absent ledger too. `health` advised that expulsion.

**Cause.** An expulsion stood in for the absent ledger's denial. We had argued that the holds would otherwise last for ever, and had overlooked that a settlement can end them.

**Fix.** A root that has opened without a peer tells nobody that a tree from before its cut has aborted. The tree ends as that peer shows once it is let back, or by a guess that operators approve as one.
A holder in format 5 asks only by a serial. So while there is one, the root notes each tree that it has aborted since its cut, and answers only for those.

**Cost.** If the peer is gone for good, each tree that was in flight needs a guess, and the other ledgers must expel the root meanwhile. A receipt from the lost blocks is no evidence there once the cut is accepted, since the old validators may have gone on certifying.
The notes have 21 bytes each, and are never deleted.

**A second cause.** The root cannot wait for a ledger of which it has no sign, such as one that only a lost block registered or let back. A holder that had expelled that ledger then did without it.
So a tree now names the ledgers that its root had expelled as it began, and commits with none of them. A holder does without only those. The root's deposit would not do instead: a tree can reach a holder by a third ledger before the deposit does.

That costs each call the names of those ledgers. A tree that is in flight while one is let back, and then calls it, is retried. A tree that began below format 6, or came by way of a ledger that was not known to be in it, has no names. After its root's cut it waits even for a ledger that was expelled long before, until operators guess it.

A holder in format 5 reads no names. Its root has the same state and messages whether or not a lost block registered a participant, so after any loss it tells such a holder of no abort of an earlier tree.
Those trees keep their holds until a participant shows the commit, or that holder switches.

**Tests.** Those about holders, and `TestALedgerThatIsLetBackHasNoPartInAnEarlierTree`, in `internal/ledger/unheard_test.go`. The simulator of cuts excuses no such holder.
