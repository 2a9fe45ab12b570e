# A mirror was far slower than a port

**Found by** a tester of 356aa418.

**How it showed.** With its database 2 ms away, it stored 100 booked deals a second.

**Cause.** Each `booked` event took a statement of its own, to join it to its deal.

**Fix.** One statement joins all of a transaction's. The mirror now keeps up with the 1,200 a second that the port booked in that script.

**Cost.** None.

**Test.** `TestOutsideNoticesTakeNoStatementsOfTheirOwn`, and `booked-deals-outrun-mirror.sh`.
