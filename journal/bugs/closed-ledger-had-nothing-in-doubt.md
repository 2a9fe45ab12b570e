# A closed ledger seemed to hold nothing

**Found by** a tester, before format 7 was released.

A ledger that waits to be reopened shows members only an outline. `in-doubt` and `health` took its empty lists for the truth, and exited with 0 or showed no holds.
`in-doubt` now fails with the advice to ask as a validator, and `health` and the explorer show no count. `tools/faults/closed-ledger-has-nothing-in-doubt.sh` tests it.
