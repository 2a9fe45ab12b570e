# A deposit called off a version that was enacted after the cut

**Found by** a tester of [the fix that holds versions while a ledger is closed](closed-ledger-lets-waits-fall-due.md), which brought it.

**How it showed.** A lost block had called off version 2. Operators enacted it again while the ledger was closed, and once that opened, version 1 committed calls.

**Cause.** The version now waited until the opening, so the returning deposit took it for the one that the lost block had called off.

**Fix.** A deposit calls off and moves only the versions that were waiting at the cut, and have not been enacted again. A second cut before the opening keeps that distinction.

**Tests.** `TestNoDepositCallsOffAVersionThatIsEnactedAfterTheCut`, and `tools/faults/closed-ledger-drops-new-activation.sh`.
