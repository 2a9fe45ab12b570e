# A new ledger trusted an expelled founder once it had refused a proposal

**Found by** reading, while fixing [another bug](stale-proposal-undoes-regained-limits.md), and shown by a test of the ledger.

**How it showed.** A new ledger's first proposal was approved but refused, as one that has expired is. The ledger then ran the calls of a founder that all the others had expelled.

**Cause.** It [waits for its first proposal](new-ledger-trusts-expelled-founder.md) by their count, which includes refused ones.

**Fix.** It also counts the refusals until one is enacted. `propose` adds the expulsions for as long as the ledger refuses a founder.

**Test.** `TestARefusedFirstProposalLetsNoExpelledFounderIn`. No test covers the change to `propose`.
