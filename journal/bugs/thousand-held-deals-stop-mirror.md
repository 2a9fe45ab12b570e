# A thousand held deals stop a mirror

**Open. Found by** a tester of f8f3e02b.

**How it shows.** A mirror is off for 1,600 deals, one to a block, and one of their ledgers then goes down. The mirror stops reading the healthy
ledger at about 1,000 held deals, in silence. The manual says 100,000.

**Cause.** `wants`, in `internal/ops/mirror/sieve.go`, counts each block with commits on their way as 100 parts, since each part scans all of those.

**A fix to try.** Look them up by binary search, and drop the weight.

**Test.** `tools/faults/thousand-held-deals-stop-mirror.sh` is expected to fail.
