# A mirror that vanished kept its spare from taking over

**Found by** a tester of 356aa418, who cut a mirror's machine off during a statement. The second mirror stored nothing for 940 s.

**Cause.** The mirror counted on keepalives to end its transaction. Linux sends none while a reply is unacknowledged, a frozen program's machine answers
them, and so does a pooler.

**Fix.** A mirror keeps its turn only while it shows that it is at work (`internal/ops/mirror/turn.go`). The server ends a transaction after 5 s of silence, and a
mirror that waits for a listing pings it. PostgreSQL 15 has no limit for a client that freezes in the middle of a statement, so a spare ends such a session after 5 s.
That time doubles while the spare commits nothing itself, so two slow links cannot starve each other. A mirror that hears from no ledger for 8 s drops its open transaction.
No mirror waits for the lock any more, so a spare is always free to watch.

**Cost.** A mirror that is paused for 5 s does its open transaction again, which may be a whole listing.

**Since then,** no transaction is open while a mirror waits, and the server [ends a frozen one](frozen-mirror-keeps-locks.md) by itself.

**Test.** `TestOutsideASpareTakesOverFromAFrozenMirror`, and the two others in `turn_test.go`. In `tools/faults/vanished-mirror-blocks-spare.sh`, the spare now takes over after 8 s.
