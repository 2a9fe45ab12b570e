# A guess that was written by hand split two healthy ledgers

**How it showed.** One ledger had applied a commit. A program wrote a guessed abort for another, `review` and `approve --guess` said nothing, and the Go SDK submitted it.

**Cause.** Only `propose` and `enact` asked the other ledgers.

**Fix.** From format 5 [the settlement carries their statements](../checked-settlements.md), and the ledger checks them. In format 4 each `approve` asks them.

**Tests.** `TestLedgersGuessOnlyInTurnAndOnEveryOthersStatement`, `TestAnOldFormatTakesOnlyTheProposalsThatItGetsRight`, and the forgers of `TestSettlementSeeds`.

## A healthy ledger was called faulty

If the root's commit ended the tree during an inquiry, the ledger could no longer judge the proof, and `enact` advised expelling the ledger that had shown it. The inquiry now ends
with "not in doubt". `TestATreeThatEndsDuringAnInquiryBlamesNobody` shows it.
