# A cut ledger committed a tree that another had aborted on its fence

We found both ways by reading the code, and reproduced them in tests of the ledger.

**How it showed.** One holder was fenced, the other guessed an abort, and a cut then undid the fence. The first ledger could commit the tree in two ways.

| way | fix, from format 6 | test |
| --- | --- | --- |
| While it was closed, and before its deposit had come back, it took a settlement on a receipt | A closed ledger refuses every settlement | `TestAClosedLedgerSettlesNothing` |
| Operators had carried its statement of the fence, but no batch had carried the deposit, so nobody gave the fence back | A statement has the token of its fence or guess. A ledger that guesses on it keeps that token, and returns it after the cut | `TestALedgerThatHasReliedOnAFenceGivesItBack` |

**What is left.** The ledger may expel every peer that knows of the fence, in order to open. It then follows the root's commit, and the root names the deal as split, as it does for any wrong guess.
Its state and its messages are the same as if it had never been fenced, and then it must commit. We [tried waiting](../paths/wait-for-expelled-deposits.patch) for expelled peers too.
That kept the fence, but a ledger that held one tree which a healthy root had committed no longer opened when the absent peer was expelled.

**Later.** From format 7 the tree stays in doubt unless the operators [reopen the ledger with a guess](../reopening.md), or let an expelled root back afterwards. `TestALedgerThatOpensWithoutTheOnlyPeerToKnowOfItsFenceKeepsIt`.
