# The check for keys from before ids were escaped shows that a key exists

**Found by** a model that tested access. It was the price of [not paying twice after an upgrade](upgrade-escapes-ids-pays-twice.md).

**How it showed.** On a ledger that was founded on 93253d6, a dry run with the id `LC1/approved` was rejected because `lc/LC1/approved` existed, which its caller could not read.

**Cause.** The ledger looks under the raw form of an id, so that a contract cannot miss a key that it made on 93253d6. It cannot tell such a key from one that only looks like it.

**What was tried.** Leaving out the contracts that were first deployed in format 3 needs the time or the order of that switch, and the state records only its height, and activations
only by time. Keys carry no format either. Skipping the check in dry runs would make them disagree with real calls, which show the same. Dropping the check would bring back the
double payment, which is worse. Ledgers that were founded on e5075f8 or later, and contracts that are first deployed in format 4, are not affected.

**Why the ledger cannot fix it.** Take three pasts of one ledger, and then a call with the id `LC1/approved` to a contract that pays each id once.

1. On 93253d6, a tree of another root with that id was paid, and wrote `lc/LC1/approved`.
2. A tree of that root with the id `LC1` wrote the same key and value, as its approval.
3. Neither happened.

A participant keeps no ids, so its state after the first two is the same, and it must answer them alike. After the first it must not pay. So it does not pay after the second,
and hides the key only if it does not pay after the third either. That means refusing every id with a mark on every old contract, which would stop those that are right,
and which e5075f8 runs. Wording the rejection differently hides nothing, since the caller sees whether the call commits.

The roots do remember the ids, by a hash of each with its submitter. To use that, a ledger would have to ask every ledger about every member, past and present, during the call.
A ledger that is gone could not answer, and a faulty one could have the invoice paid twice. That was not built.

**Fix.** The ledger cannot know, so in format 5 [governance says](../whole-answers.md#old-keys) under which prefixes a contract stored raw ids, and the ledger looks only there.

**Tests.** `TestAnIDCannotProbeAKeyThatNoRawIDMade` and `TestAnOldContractGetsNoVersionUntilItsRawIDsAreLocated` in `internal/ledger`, and `tools/faults/id-probes-old-key.sh`.
