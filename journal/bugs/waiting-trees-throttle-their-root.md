# Trees that only wait make their root refuse other members' deals

**Open. Found by** a tester of f8f3e02b.

**How it shows.** One member makes 600 deals a second that share no key with anyone's. If eight others contend for one record, 6,700 to 13,500 of
its 19,200 deals are refused unsent. 356aa418 refused 2,915 in one run, so the new shedding has made this worse. If twenty others deal with a
ledger whose syncs take 1.2 s, 9,700 and 16,600 of 30,000 are refused. The deals that are sent take their usual 0.3 s.

**Cause,** as read in `internal/validator/throttle`. A root has one ceiling. Trees that wait for a lock or a slow peer count as undecided, so the
root is judged overloaded. Its limit falls to what it decides in 0.32 s, and is shared equally by calls in flight. The waiters fill their shares and
decide almost nothing, so the rate falls, and the limit follows.

**A fix to try.** Count slow trees apart, by what they wait for, and cut no member whose own trees are prompt while the machines are idle.

**Tests.** `tools/faults/hot-record-throttles-other-members.sh` and `slow-ledger-throttles-unrelated-deals.sh` are expected to fail.
