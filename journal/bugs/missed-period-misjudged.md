# After several cuts, a root misjudged what a peer had lost past its records

**Found by** the search in `sim/cuts`, once its records expired.

| how it showed | cause | fix |
| --- | --- | --- |
| A participant was cut twice in a row, and its root called a lost deal applied | it counted the root's blocks that it had heard of while they were not yet level | it keeps the earlier height until it has heard all |
| The same, after an earlier cut of the root | the height that it gave was of a block which the root had lost | it gives the epoch too, and the root counts from its own cut |
| The root said that a participant would never apply a deal, which it then did | the root passed on a third ledger's proof | it gives no proof to a cut holder that it has named |
| A split left out a participant that had lost the deal after its root had | the root has no proof in the outcome of a commit that it has lost | it names that participant as one that may lack the deal |

**Cost.** In the third case, a deal is split that could have been whole.

**Test.** `TestSeedsThatHaveFoundBugs`, each of whose seeds failed before its fix.
