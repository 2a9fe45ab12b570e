# A settlement committed more than the root had, on one ledger's word

**Found by** a model that reviewed the code.

**How it showed.** By reading, and then in a test. A faulty participant called a ledger again after the root had committed, and a settlement applied that call too.
Its claim to have applied a tree also forced a commit.

**Cause.** A settlement committed every vote, and nothing but the root's own batch showed what the root had decided.

**Fix.** A commit needs the root's proof, which the ledger checks, and which gives the count of votes. A claim without it can only hold a settlement up.
See [the design](../settlements.md).

**Test.** `TestASettlementCommitsOnlyWhatTheRootsProofCounts` and `TestASettlementMustAgreeWithWhatIsKnown`.

**Cost.** Votes, commits and outcomes are larger. A tree of format 3 has no proof, so committing it takes consent to a guess.
