# A tree was rejected over a state that no serial order has

**Found by** a model that tested [the fix for slow clocks](slow-clock-keeps-holds.md), which caused it. No release had it.

**How it showed.** A tree read one record before a lease lapsed and another after, and was rejected for the pair. Its abort freed the first record with no stamp.
The lapsed tree, whose root's clocks were losing time, then wrote that record and committed.

**Cause.** No abort was stamped. But a rejection or a dry run rests on its reads, so its abort orders later writers after it, as a commit does.

**Fix.** An abort is stamped unless its tree is known to have been refused. A rejection with a participant that is known to be behind becomes a refusal, as a commit does.
The root forgets a tree at once, so the abort for a participant that reports later is stamped too, unless the same block refused the tree.

**Cost, and what is left.** That late abort can wait at a ledger whose clocks are behind, with the decisions after it. This is a known issue.
Sending it with no stamp would bring the wrong answer back. Holding it back could keep its holds for as long as leases go on lapsing.
A root that remembered its refusals would narrow the case, but not end it, since a rejection can rest on a participant of which the root has not yet heard. That was not built.

**Tests.** `TestTheAbortOfATreeWhoseAnswerCountsIsStamped`. `TestALateVoteOfALedgerThatIsBehindLeavesNothingWaiting` is expected to fail.
