# After a cut, an expulsion aborted a deal that the expelled ledger had applied

A tester of e06120f6 found it among the stated limits of a cut.

**How it showed.** A root committed a deal, told one participant, and lost those blocks. That participant was away, so the root expelled it in order to open. The other participant aborted the deal with no warning,
at once if it was in format 5, and otherwise when it expelled the absent ledger too. `health` advised that expulsion.

**Cause.** An expulsion stood in for the absent ledger's denial. We had argued that the holds would otherwise last for ever, and had overlooked that a settlement can end them.

**Fix.** A root that has opened without a peer tells nobody that a tree from before its cut has aborted. The tree ends as that peer shows once it is let back, or by a guess that operators approve as one.
A holder in format 5 asks only by a serial. So while there is one, the root notes each tree that it has aborted since its cut, and answers only for those.

**Cost.** If the peer is gone for good, each tree that was in flight needs a guess, and the other ledgers must expel the root meanwhile. A receipt from the lost blocks is no evidence there once the cut is accepted, since the old validators may have gone on certifying.
The notes have 21 bytes each, and are never deleted.

**What is left.** The root cannot wait for a ledger of which it has no sign. That is one which only a lost block registered or let back, and which no peer in format 6 deals with.

**Tests.** `TestAHolderStaysInDoubtWhileItsRootHasNotHeardAParticipant`, and the first two in `internal/ledger/unheard_test.go`. The simulator of cuts now excuses a holder only if the root's cut lacked the participant.
`TestAHolderAbortsNoDealOfAParticipantThatItsRootHasForgotten` shows what is left, and is expected to fail.
