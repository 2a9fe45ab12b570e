# A second cut from a better backup revived deals that had been named as split

**Found by** a tester of 2df453c6.

**How it showed.** The bank had the sale again, while the root still certified that the bank had lost it. Parties who had put it right paid twice.

**Cause.** `recover` kept every block that it found, also above the height at which an earlier cut had ended that epoch.

**Fix.** Drafters and signers stop at the last block that any earlier cut with a loss has kept. They refuse if no checkpoint is that old. A whole cut has named nothing as lost, so it sets no such bound.

**Cost.** A better source that turns up after a cut has been entered is of no use. A rival that is only superseded is not in the chain, and sets no bound.

**Test.** `TestASecondCutRevivesNoBlockThatTheFirstGaveUp`, and `tools/faults/second-cut-revives-split-deal.sh`.

**Rivals.** The rule does not extend to a superseded rival. By then the ledger has entered a cut that keeps the later blocks, and other peers may have accepted that. Going back would split deals that they hold as whole,
and would leave no way out where no checkpoint is that old. Nor can signers check it, since a cut names its rivals only by digest. So [the root takes back its word](superseding-cut-revives-split-deal.md) instead.
