# One member's appends shut other members out of a ledger

**Found by** a tester of b6906678. No release had it.

**How it showed.** One member had undecided appends to 1,900 logs on another ledger. A second member's deal from the same root needed one lock
there, and was refused as `overloaded`.

**Cause.** A turn at a log was taken off the root's cap on locks, and was charged to no member. The reserve opens only if some member holds much,
and its size is a part of the cap.

**Fix.** The cap stays whole. A turn counts once in the root's total, and once for each member who has an append in it. Counting it in the total
for each member would have let only 1,900 members append to one log at a time.

**Cost.** A log with undecided appends has one more small map.

**Tests.** `TestOneMembersTurnsAtLogsLeaveTheReserveToOthers` in `internal/ledger`, and `tools/faults/appends-shut-out-other-members.sh`.
