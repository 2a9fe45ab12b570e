# The advice after a cut had a rejected line paid a second time

**Found by** a tester of e06120f6.

**How it showed.** A line was rejected, and paid later under a new id. A cut lost both, and a peer kept the second. `accept` said to run each batch again, and
the first line then committed.

**Cause.** The advice overlooked that a cut undoes rejections too. No ledger can know of them afterwards, since a call that its root rejects may reach no peer.

**Fix.** At first `accept` only advised against sending a rejected call again, and a member who ran the whole batch again still paid twice. It now [demands the member's outcomes](../signed-cuts.md), and the folder signs none of the rejected ids.

**Cost.** One flag. A member who gives `--none` or leaves a file out, and then sends such a call, has it run.

**Tests.** `TestNoCallThatACutHasRevivedRuns` and `tools/faults/rejected-line-is-paid-after-cut.sh`.
