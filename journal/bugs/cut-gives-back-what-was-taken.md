# A cut undid an expulsion, a change of key, a fence or a guess that only its ledger had enacted

**Found by** testers of e06120f6, partly by reading.

**How it showed.** After the cut, the expelled ledger wrote on it again, and the replaced key signed calls. A ledger that had lost its fence or its guess took the root's commit, though another had aborted on its word.

**Cause.** Peers told a cut ledger only of their own expulsions and retired keys.

**Fix.** Each ledger deposits those four things with its peers whenever they change, and gets them back after a cut. A fence or a guess is deposited as a hash of the tree's secret, so that no third ledger can make one up. Depositing the approved proposals would have proved all four, but those have no bound on their size or number.

**Cost.** After a loss, a ledger takes no commit for a tree that it holds until every peer has accepted its cut, or is expelled. A root that is cut at the same time stays closed for as long. A change that reached no peer of format 6 is [still lost](../limits-of-a-cut.md), and so are any but the latest 2,048 fences and guesses.

**Tests.** `TestACutUndoesNoExpulsionOrChangeOfKeyThatAPeerHasHeardOf` and `TestACutUndoesNoFenceOrGuessThatAnotherLedgerHasFollowed`.
