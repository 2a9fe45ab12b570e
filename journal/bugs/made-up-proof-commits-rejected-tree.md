# One validator had a rejected deal committed

**How it showed.** A validator read the secret of its ledger's vote from its own backup, made up the root's proof, and wrote it into the receipt of a rejection. `propose settle --receipt`
took that file, nobody was asked for `--guess`, and a credit was applied without its debit.

**Cause.** The proof was taken for something that only the root can make, so the command never checked that the leaf was in the certified block, and the ledger checked only the proof.

**Fix.** From format 5 [the ledger checks a receipt or a statement](../checked-settlements.md), and the proof only says how many votes count. In format 4 the receipt is verified whole, and
each approver must be shown it, or find the commit on a ledger.

**Tests.** `TestACommitNeedsMoreThanTheRootsProof`, `TestAnOldFormatTakesOnlyTheProposalsThatItGetsRight`, and the forgers of `TestSettlementSeeds`.
