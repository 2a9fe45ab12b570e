# Logs on two ledgers put two deals in opposite orders

**Found by** a tester, before 356aa418. Commit a1db2d22 then deleted the script, and narrowed the promise.

**How it showed.** Two deals from different roots each appended to a log on both. Each root numbered its own first. No fault was needed.

**Cause.** Appends went together as changes to a balance do, although their order shows.

**Fix.** From format 8 [roots take turns at a log](../order-of-logs.md). The promise and the script are restored.

**Cost.** That entry has it.

**Tests.** `TestLogsOnTwoLedgersHaveTwoDealsInOneOrder` and `TestAnEntryIsNotNumberedBeforeOneThatItsDealHasFollowed` in `internal/ledger`, and
`tools/faults/logs-disagree-on-order.sh`. The simulator's `TestLogSeeds` used to sort each log before it compared that with a serial replay. It now
sorts only the entries that were appended in format 7, or before a switch had drained those. Without the rule 7 of its first 3,000 seeds fail. The first is 435, which is
beyond a default run.
