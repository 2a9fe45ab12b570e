# After a cut, a contract's version ran long before its height

**Found by** a tester, in our own unreleased fix that deposits revoked grants.

**How it showed.** A cut lost version 2, and version 3, which was due at height 1,000,000. The operators proposed the latter again while the ledger was closed, and it ran at height 29.
A cut also undid the postponement of a version.

**Cause.** When a deposit stopped a version, the ledger started the contract's first waiting activation, supposing it to be the successor. And a deposit said nothing of heights.

**Fix.** A waiting activation is three grants: its height, its wait and its version. Which of them a deposit names shows whether it was moved, started or cancelled. Only one that had started
is brought forward, and only if the ledger can check the deposit's tag. One that was moved is called off.

**Cost.** A moved activation must be proposed again, under a new number if it has a source, and so its drafts are signed again. A version takes three of the deposit's 4,096 places.

**Tests.** `TestACutActivatesNoVersionThatWasStillWaiting` and `tools/faults/cut-activates-version-early.sh`.
