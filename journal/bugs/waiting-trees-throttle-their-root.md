# Trees that only waited made their root refuse other members' deals

**Found by** a tester of f8f3e02b.

**How it showed.** One member made 600 deals a second that shared no key with anyone's. If eight others contended for one record, 6,700 to 13,500 of
its 19,200 deals were refused unsent. 356aa418 refused 2,915 in one run, so the new shedding had made this worse. If twenty others dealt with a
ledger whose syncs took 1.2 s, 9,700 and 16,600 of 30,000 were refused. The deals that were sent took their usual 0.3 s.

**Cause.** A root has one ceiling. Trees that wait for a lock or a slow peer count as undecided, so the root is judged overloaded. Its limit falls
to what it decides in 0.32 s, and is shared equally by calls in flight. The waiters fill their shares and decide almost nothing, so the rate falls,
and the limit follows.

**Fix.** While some submitter fills its share with late trees, one whose trees take under half as long has room of its own: what it has decided in
twice its usual time (`throttle/tempo.go`). Its calls slow its own trees if they crowd the machines, so that room needs no word on what the others wait for.

**A wrong guess.** The usual time was first learnt whenever a submitter had no room of its own. In the model, a member with short trees then learnt the
queue of a true overload's first seconds as usual, and kept that queue alive: it had 36,509 calls decided where each other member had about 820, and
trees took 2 s. The usual time now does not rise in a surge, or while its submitter's calls wait.

**Cost.** One count for each call. A member's own waiting trees still use up the room of its prompt ones.

**Tests.** `TestTreesThatOnlyWaitCostOtherMembersNoCall`, `TestAMemberWithShortTreesDoesNotMakeTheOthersLateInAnOverload`, and
`tools/faults/hot-record-throttles-other-members.sh` and `slow-ledger-throttles-unrelated-deals.sh`.
