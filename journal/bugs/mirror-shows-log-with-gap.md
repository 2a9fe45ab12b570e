# A mirror shows a numbered log with a gap

**Open. Found by** a tester of f8f3e02b.

**How it shows.** Entry 1 is of a deal with a ledger that is down, and entry 2 of a local deal. The mirror shows entry 2 and the length 2, with no
entry 1. A program that reads on from the last number skips that entry for good.

**Cause.** `holdDependents`, in `internal/ops/mirror/sieve.go`, passes over a log's head, so that a busy log is not held for ever.

**A fix to try.** Show as the length only the last number before the first entry that is held.

**Test.** `tools/faults/mirror-shows-log-with-gap.sh` is expected to fail.
