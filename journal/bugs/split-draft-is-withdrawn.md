# A split payment could be withdrawn, and was then paid again

**Found by** a tester of e06120f6.

**How it showed.** A root lost a co-signed payment that a peer had kept. The inbox showed the draft as waiting, and `withdraw` gave a certified rejection, which
says to agree afresh. A call that was sent again got an outcome with no `dropped_by`.

**Cause.** The root learns only the id and the signers of a lost commit, and took every call with that id for another.

**Fix.** Such an id stands for any call of those signers, so a resend, a look-up and a withdrawal all get the split outcome.

**Cost.** A different call that the same signers make under that id is answered as split too. Sending the intent to participants would tell the two apart, but
would let them test guesses at the root's arguments.

**Tests.** `TestASplitDraftCannotBeWithdrawn` and `TestHoldersFollowACommitThatItsRootHasLost`.
