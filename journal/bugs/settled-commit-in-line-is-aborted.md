# A settled commit that stood in line could be aborted

Found by a tester of the fixes to 356aa418. No release had it.

**How it showed.** A ledger settled a deal as a commit, which waited for its turn on a numbered log. Another holder guessed an abort, and the first
ledger then enacted an abort too. The root, once back, did not name that ledger among those that had dropped the deal.

**Cause.** Governance could end any tree that was still present, and a guess may follow another ledger's whatever proof is held. The record of the
first settlement stayed, so the ledger acknowledged the root's commit as applied.

**Fix and cost.** They are those of [the repeated settlement](repeated-settlement-erases-certificate.md): no proposal can touch a tree in line.

**Tests.** `TestACommitInLineIsNeitherSettledAgainNorFenced`, and the fault script of this name.
