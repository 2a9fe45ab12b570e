# Settling a commit in line a second time erased the root's certificate

Found by a tester of the fixes to 356aa418. No release had it.

**How it showed.** A settled commit waited for its turn on a numbered log. The commands still called it in doubt, so operators settled it again.
The ledger then had no voucher to pass on, and another holder could commit the deal only by a guess.

**Cause.** The second settlement took the tree's own held proof as certified, found no news in its evidence, and so stored an empty voucher and
receipt over those of the first.

**Fix.** A ledger refuses to settle or fence a tree that stands in line, with the cause `commit_in_line`. Only format 8 has such trees.

**Cost.** A proposal to settle such a tree again fails as it is enacted.

**What is left.** `holds` and `propose settle` still describe the tree as in doubt, since the ledger's answers do not say that it is in line.

**Tests.** `TestACommitInLineIsNeitherSettledAgainNorFenced`, and the fault script of this name.
