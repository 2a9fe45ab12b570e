# A contract that peeked for an invoice paid it twice after an upgrade

**Found by** a model that read [the check for older keys](upgrade-escapes-ids-pays-twice.md).

**How it showed.** On 93253d6 one method wrote `paid/INV/7`, and another refused to pay if a peek found that. After upgrades by way of e5075f8, the second paid INV/7.

**Cause.** The check looked at a tree's holds, and a peek leaves none. For the same reason it rejected a method that had looked under the old key with a peek.

**Fix.** It also looks at every record that the segment has asked for, which its log of operations has.

**Test.** `TestAPeekCountsAsLookingForAKey` in `internal/ledger`.

**Cost.** One pass over that log, only for a call with a marked id to an old contract.
