# The root's commit arrived between two settlements

**Found by** a model that tried the known issues on real processes.

**How it showed.** Two ledgers had approved an abort. One enacted it, the root returned, and the other applied its commit.

**Cause.** Each ledger settled by itself, and took an expelled root's commit until then.

**Fix.** Holders guess one at a time, and all but the first are fenced beforehand. See [the design](../settlements.md).

**Test.** `TestTwoLedgersThatGuessEndOnOneSide`, `TestAFenceHoldsUpTheRootsCommitUntilTheTreeIsSettled` and `TestSettlementSeeds`.

**Cost.** More rounds of approvals. A root's later decisions wait behind a fenced commit.
