# No witness stopped a ledger that was put back past a rotation, and had seated other keys

**How it showed.** A ledger with no backup rotated a seat, confirmed calls, and was put back to before the rotation. Its operators rotated again, to other keys. `verify` then passed the lost
receipts, `health` passed, and a confirmed id committed again.

**Cause.** Both histories were in the same epoch, with different sets. The validators checked a witness's certificate against their own set, and took it for a forgery. A witness sent its
handovers only to a validator of an earlier epoch, and `verify` passed over a refusal.

**Fix.** A client's first `Show`, and a validator's offer to a peer, carry eight bytes for each of the last 32 handovers. The side that finds a difference names the first such epoch, and the
witness shows that handover. The shared set has signed it, so it stops the ledger, with no need of the archive. `verify` fails unless a quorum takes its certificates. The scripts are
`put-back-with-rival-rotation` and `put-back-with-rival-rotation-and-peer`.

Always showing the handovers themselves would cost each new connection kilobytes and a read of the archive for every rotation. Showing only the last misses a history that has lost two.

**What is left.** If fewer than f + 1 of the lost handover's signers still have seats, it may be the work of retired keys, and the ledger runs on. A client that knows the handover refuses that ledger.

`export` showed no certificate either (`put-back-answers-its-witness`), and now does. [One smaller gap in `recover`](later-receipts-showed-no-second-history.md) was found with these.
