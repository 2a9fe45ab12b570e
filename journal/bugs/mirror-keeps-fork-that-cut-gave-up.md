# A mirror keeps the fork that a cut has given up

**Open. Found by** a tester of the fix of [its other half](resume-skips-fork-before-cut.md).

**How it shows.** A ledger is restored from old images and runs on, and a mirror follows it. Operators then keep the original history with
`recover --keep`. The mirror says that it is up to date, keeps the lost payment, and lacks the kept one.

**Cause.** `resumingBeforeFork`, in `client/cursor_fork.go`, takes the kept history for the later one. Time cannot tell this case from a plain cut.

**A fix to try.** Have a mirror keep the cursors of its blocks that have rows, and step back until the ledger accepts one. Or have `recover --keep`
put into the cut the height at which the histories part.

**Test.** `tools/faults/mirror-keeps-fork-that-cut-gave-up.sh` is expected to fail.
