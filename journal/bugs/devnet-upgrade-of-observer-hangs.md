# `devnet upgrade LEDGER observers` never returned

Found by a tester of 2df453c6.

**How it showed.** The observer was upgraded and ready, and the command went on waiting. So did the upgrade of one seat of a ledger that had been killed.

**Cause.** It waited until the validator signed again, which an observer never does, and a seat cannot without a quorum.

**Fix.** An observer need only be ready, and nobody is waited for while too few seats run. That costs nothing.

**Test.** `TestAnObserverServesMembersAndItsFaultsOnlyWarn`, and `tools/faults/devnet-upgrade-of-observer-hangs.sh`.
