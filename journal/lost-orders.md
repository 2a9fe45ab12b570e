# Naming the orders that a restored system has lost

**Problem.** A ledger kept only a count and a sum of its booked orders. After a bank's database was restored, the audit said "lacks 3 of the 7748
confirms", `trace` still called those deals booked, and nothing could pay them again. A trial as a bank showed it.

| option | verdict |
| --- | --- |
| Keep each booked order in the ledger's state | Rejected. Terms take about 300 bytes, so 10,000 deals a second would add 3 MB of state each second, for good |
| Add the terms and the witnesses to the deal's `booked` event | Rejected. Signers would see terms, which may hold what a contract hides from them |
| Let witnesses mark orders as lost | Rejected. A connector that is pointed at a stale replica for a minute would split deals for good |
| An event for the witnesses alone, for each report | Chosen. History is already certified, pruned and indexed by member |

None of these was timed, and nor was the cost of the event.

**Not booked while in doubt.** Each audit names the lowest id that may be lost. It first says "all", and narrows that once it has read the journal. The ledger
doubts an id once the witnesses who do not are no quorum. The doubt ends by itself if the commits come back. `--lost` makes it final for the whole stretch,
since it names no ids.

**Placing them again.** An order keeps its id, so a repeated repair, or a database that gets its commits back, pays nothing twice. But an id that is answered
`busy` is used up, and a payment may need what the one before it paid in. So the ledger tries and confirms them one at a time, which takes two round trips each.

**No try without an audit.** An audit every 3 s left a window in which a restored system held the same money again. A connector now withholds its answers to
tries until an audit that began after the last possible loss has reconciled. PostgreSQL shows a possible loss by its start time and a count of pages, and a service
by forgetting its latest hold. A service that loses an older hold and keeps its latest is caught only by the next audit.
