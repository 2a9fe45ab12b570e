# A missing root blocked deals that were covered without it

**Found by** a tester of e06120f6.

**How it showed.** In three ways. A stranded tree whose lowest sum was 0 kept 100 reserved. A stranded credit kept a deal with competing branches from ever taking turns.
And in a deal that took turns, a debit waited for a stranded credit while the branch that would cover it waited for its turn.

**Cause.** The gross sum stayed reserved until the decision, an uncertain gross sum was waited for, and an uncertain debit never gave up its turn.

**Fix.** From format 6, room that a tree has not used is returned when its root goes missing or its lease ends. Uncertain rivals take turns. A debit whose wait is over lets the others pass,
and its tree can then commit or be refused, but not be rejected for its funds.

**Cost.** The third kind of deal still waits 2 s before it commits.

**Test.** `TestAStrandedTreeKeepsOnlyItsLowestRunningSum`, `TestADealThatTakesTurnsBesideAStrandedCredit` and the search `TestARandomTreeThatCommitsAloneCommitsBesideStrandedCredits`.
