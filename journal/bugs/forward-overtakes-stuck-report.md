# A forward overtook its own branch's report, so a covered debit was rejected or a short one hung

**Found by** a model that tested the ledger's rules, with random trees against a model. The fault was in our [fix for parallel debits](parallel-debit-before-credit.md), and was never released.

**How it showed.** With no fault, a tree whose parallel branches ended in forwards was rejected as `insufficient` though its own credits covered it. Another, which was truly short,
kept its locks until its deadline at every attempt.

**Cause.** Each report carried only the revivals since the last, which assumed that a call's reports and result arrive in order. Word that comes by way of a forward takes
another route, so a report was dropped or taken out of turn.

**Fix.** A report or result carries all its call's revivals and replaces the last one, and a report from before a forward is ignored once a later one is known.

**Tests.** Two cases in `TestBranchesAddUpWhicheverComesFirst`, and `TestARandomParallelTreeCommitsExactlyIfItsCreditsCanCoverItsDebits`, both in `internal/ledger`.
The second fails at seed 144 without the fix, and passed 8,000 seeds with it.

**Cost.** Up to 12 more bytes of state for each call that is stuck.
