# A second cut from a better backup revived deals that had been named as split

**Found by** a tester of 2df453c6.

**How it showed.** The bank had the sale again, while the root still certified that the bank had lost it. Parties who had put it right paid twice.

**Cause.** `recover` kept every block that it found, also above the height at which an earlier cut had ended that epoch.

**Fix.** Drafters and signers stop at the last block that any earlier cut with a loss has kept. They refuse if no checkpoint is that old. A whole cut has named nothing as lost, so it sets no such bound.

**Cost.** A better source that turns up after a cut has been entered is of no use. A rival that is only superseded is not in the chain, and sets no bound.

**Test.** `TestASecondCutRevivesNoBlockThatTheFirstGaveUp`, and `tools/faults/second-cut-revives-split-deal.sh`.
