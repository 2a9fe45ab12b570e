# A sound ledger's leaders all resigned for an old peer's fault

**Found by** a tester of [the fix](leader-cut-off-from-ledgers-stays.md), which caused it.

**How it showed.** The first three seats of a ledger of e06120f6 lost their route to a peer. The peer's leaders resigned 36 times in 35 s, and each warned that the other seats could get through.

**Cause.** An acknowledgement was taken to show that followers reach the other ledger's carriers. It can also come by the slow path, through seats that carry nothing.

**Fix.** A leader does not resign on another ledger's account if more than f seats have resigned in the last minute. The warning says only what the validator knows.

**Cost.** A leader that is really cut off can stay for a minute after such a spell. A faulty peer can still cause f + 1 resignations a minute, until each validator's ration slows them.

**Test.** `TestLeadersStopResigningOnceMoreHaveThanCanBeAtFault` counts 42 changes of leader without the fix, and 3 with it.
