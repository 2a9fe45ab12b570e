# `export --observer` gave an old state

**Found by** a tester of e06120f6.

**How it showed.** With the observer cut off, it left out a call that had committed 20 s before, and exited with 0. With the observer down, it failed.

**Cause.** It never asked how far the observer was. `health` also never asked which ledger an observer serves.

**Fix.** The observer has 3 s to reach the block of an up-to-date validator, which is otherwise asked in its place. `health` warns of an observer of another ledger.

**Cost.** Up to 3 s, if the observer is behind.

**Test.** `TestAnObserverServesMembersAndItsFaultsOnlyWarn` and `TestAnotherLedgersValidatorIsNoReadyObserver`.
