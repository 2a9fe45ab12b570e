# A proposal undid the limits that a deposit had brought back

**Found by** a tester of the [first proposal that `propose cut` drafts](cut-latecomer-refuses-founders.md), which made it easy to meet.

**How it showed.** A cut lost a longer retention, and a peer's deposit brought it back. A proposal that had been drafted in between restated the old limits, and was enacted.

**Cause.** Only proposals counted as changes of the limits, so nothing made that one stale.

**Fix.** A deposit that changes the limits voids the proposals about them that are open. It [counts as a proposal](stale-proposal-restores-member.md), so later ones stand.

**Tests.** `TestNoProposalFromBeforeADepositUndoesItsLimits`, and `tools/faults/cut-proposal-restores-lost-limits.sh`.
