# A deal that a port had paid in lost blocks was only refused

**Found by** `tools/promises --only 13`, once.

**How it showed.** Cuts of both its root and the port's ledger lost a deal that the outside system had paid. After the repair, the port's ledger named it as split. Sent again,
it was not paid twice, but it was refused as `unavailable`, which says that it has changed nothing and may work later.

**Fix.** A root that has had a cut decides the id as split when a participant answers `port_paid`, just as it does when a peer lists a lost commit. Every interface reads that
outcome. A first fix had both SDKs reinterpret the refusal, which left the explorer, the inbox and the brief status wrong. It has been taken out.

The port's ledger also tells the root of the id, which then [waits](../paid-calls-wait.md) in place of any other outcome.

**Tests.** `TestNoDealThatCouldBeAnUnnamedPaymentIsPaid`, and `tools/faults/paid-deal-is-only-refused.sh`. `tools/promises` sends every split call again before it compares the
histories.
