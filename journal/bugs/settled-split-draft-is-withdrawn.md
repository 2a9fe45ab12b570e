# A co-signed deal that had been settled and split could be withdrawn

**Found by** a tester of 2df453c6.

**How it showed.** Two ledgers settled a commit that its root then lost. `withdraw` certified a rejection, and the co-signer got no `split` event.

**Cause.** The report of a settlement named only the submitter, so the root took the draft for another call.

**Fix.** The report has all the signers. Where a lost commit has only one, as from a peer of format 5, a withdrawal with further signers is answered `too_old`.

**Cost.** Any member can thus learn that such an id was used.

**Tests.** `TestASettledSplitDraftCannotBeWithdrawn` and `tools/faults/settled-split-draft-is-withdrawn.sh`.
