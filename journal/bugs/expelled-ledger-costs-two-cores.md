# An expelled ledger could still take two cores of each validator

Found by a tester of e06120f6.

**How it showed.** It was worked out from the limits, and not run: a core for the messages of seven validators, and a core for handovers, which a faulty ledger can sign without end.

**Cause.** Only execution knew of an expulsion. The links cannot simply be closed, since the ledger may yet deliver decisions.

**Fix.** An expelled ledger's validators get a twentieth of their budgets. Greetings follow 64 of its handovers, and then one a second. Each link takes and makes at most one connection
a second, and the handshakes count in the lobby as a stranger's. When the ledger is let back, what its validators owe is paid at the full rate, so an old fine does not keep them waiting.

**Cost.** Each of its validators is read at 95 messages or 3 MiB a second, and a broken link is mended a second later. The figures are still prices, and not measurements. Its share grows with
its seats, the execution of what it delivers is bounded only by that rate and by blocks, and it can make as many handshakes as any stranger.

**Tests.** `TestAnExpelledLedgerIsReadSlowlyUntilItIsLetBack`, `TestAnExpelledLedgersHandoversAreRationedUntilItIsLetBack`,
`TestAnExpelledLedgerThatKeepsHangingUpGetsFewConnectionsAndIsStillHeard` and `TestConnectionsThatAreOnlyToleratedUseUpTheirTurns`.
