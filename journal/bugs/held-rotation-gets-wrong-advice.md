# Operators were told to start a newcomer that was running

**Found by** a tester of [the fix that holds rotations while a ledger is closed](closed-ledger-lets-waits-fall-due.md), which brought it.

**How it showed.** `propose rotation` for a dead seat said to start the newcomer of another seat, whose rotation waited for the ledger to open.

**Cause.** The right advice depended on the ledger being closed, and the charter that the validators agree on left that out.

**Fix.** It includes that. The note for a seat that is proposed again no longer says that its newcomer will not get it.

**Tests.** `TestTheAgreedCharterSaysThatItsLedgerIsClosed`, and `tools/faults/closed-ledger-advises-starting-running-newcomer.sh`.
