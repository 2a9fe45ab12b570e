# The check for keys from before ids were escaped shows that a key exists

**Found by** a model that tested access. **This is open.** It is the price of [not paying twice after an upgrade](upgrade-escapes-ids-pays-twice.md).

**How it showed.** On a ledger that was founded on 93253d6, a dry run with the id `LC1/approved` was rejected because `lc/LC1/approved` existed, which its caller could not read.

**Cause.** The ledger looks under the raw form of an id, so that a contract cannot miss a key that it made on 93253d6. It cannot tell such a key from one that only looks like it.

**What was tried.** Leaving out the contracts that were first deployed in format 3 needs the time or the order of that switch, and the state records only its height, and activations
only by time. Keys carry no format either. Skipping the check in dry runs would make them disagree with real calls, which show the same. Dropping the check would bring back the
double payment, which is worse. Ledgers that were founded on e5075f8 or later, and contracts that are first deployed in format 4, are not affected.

**Test.** `TestAnIDCannotProbeAKeyThatNoRawIDMade` in `internal/ledger` is expected to fail.
