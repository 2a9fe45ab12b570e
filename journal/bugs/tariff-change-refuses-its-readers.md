# On slow ledgers, a change of tariff refused thousands of deals

**Found by** a run of cde37b4d on seven machines, with London lost and two machines sick. No release has forecasts, so none had the bug.

**How it showed.** 2,372 deals were finally refused as `conflict` at `customs`, of about 12,000 attempts. A change of tariff took up to 8 s.

**Cause.** Two rules met [forecasts](../forecasts.md).

1. A waiter that has used half of its time [gives way to later ones](hot-record-commits-fall-to-zero.md). The later ones were readers that had
   run ahead on the writer's value, so all five seconds of them were refused with it. They had filled their roots' allowances meanwhile.
2. Their retries kept their age, and so did those of calls that had met `locks_per_root`. Each retry overtook the next writer and made it wait
   for one more deal, until that writer gave way too.

**Fix.** A writer with a forecast keeps its place, since it needs no time once it has the lock. From format 7, a call that was refused for a wrong
guess or an overload retries as a new call, as one did after an outage already.

**Cost.** Readers behind a writer that can never get its lock now wait until its deadline, and not for half of that. A call that a full lane has
shed no longer goes to the front of that lane when it is retried.

**Measured.** [The figures](../a-slow-seat.md) have no such refusal in six runs.

**Tests.** `TestAWriterDoesNotGiveWayToTheReadersThatHaveRunAheadOfIt` and `TestCallsThatWereRefusedInACrowdDoNotOvertakeALaterWriter` in `internal/ledger`.
