# `devnet upgrade LEDGER observers` never returned

Found by a tester of 2df453c6.

**How it showed.** The observer was upgraded and ready, and the command went on waiting.

**Cause.** It waited until the validator signed again, which an observer never does.

**Fix.** An observer need only be ready. That costs nothing.

**Test.** `TestAnObserverServesMembersAndItsFaultsOnlyWarn`, and `tools/faults/devnet-upgrade-of-observer-hangs.sh`.
