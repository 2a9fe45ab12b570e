# Read-only keys let a ledger begin again, or stopped it

**Found by** a tester of e06120f6.

**How it showed.** With the keys on a read-only mount, emptied validators founded the ledger again, and an id committed twice. Without an unused mark, each rebuilt folder was stale at every later start, and a clean restart stopped the ledger.

**Cause.** A mark that could not be written was only logged.

**Fix.** A start and `validator check` refuse a mark that cannot be written, and a write that fails later stops the validator. The setting `notes` keeps the mark apart from the keys. See [the design](../sound-only-on-proof.md).

**Cost.** Whoever has read-only keys must set `notes` before upgrading.

**Tests.** `TestAValidatorRunsOnlyWithAMarkThatItCanKeep`.
