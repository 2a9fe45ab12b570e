# Every Starlark version that had been active stayed in memory

**Found by** a model that followed up reports from earlier checks.

**How it showed.** Thirty upgrades of a contract with a table of 8,000 rows took a validator's heap from 18 MB to 153 MB.

**Cause.** The ledger kept each compiled program until it was restarted.

**Fix.** An activation drops the contract's other programs. A segment that is still running on an old version has it compiled again, as after a restart, and that copy
goes at the next activation.

**Test.** `TestReplacedVersionsLeaveMemory` in `internal/ledger`.
