# Two deals both got invoice number 1

**Found by** a tester of 356aa418.

**How it showed.** A deal read a log's length, appended, and committed with the number 1. The link was then down for 12 s. Another root's append was
numbered 1, and the first became 2.

**Cause.** The shared lock lapsed with the tree's lease, and its reservation kept no other append out.

**Fix.** From format 8 [roots take turns at a log](../order-of-logs.md), and a turn does not lapse. A first fix kept the shared lock past the lease.
Turns made that needless, since a later append of the same root commits after the first, in the same stream.

**Cost.** That entry has it.

**Test.** `TestNoAppendPassesACommittedOneWhoseLeaseHasEnded` in `internal/ledger`.
