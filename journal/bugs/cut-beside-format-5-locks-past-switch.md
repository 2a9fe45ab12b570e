# After a cut beside format 5, holds outlast the holder's switch

**Found by** a tester of [the fix for a forgotten participant](expulsion-aborts-applied-deal.md).

**How it showed.** A root was cut with a loss, and a holder in format 5 kept a lock. `health` said only that it waited for a decision from a root that was open. Where a founder had long been expelled and was gone, the lock also outlasted the holder's switch.

**Cause.** After a loss, a root tells a holder in format 5 of no abort of an earlier tree. Once it has switched, the holder does without only the ledgers that the tree names as expelled, and a tree from format 5 names none.

**Fix.** `health` and the recovery guide advise the switch.

**What is left.** The wait for the expelled ledger stays. In one history the tree never committed. In another the root alone let that ledger back, committed the tree with it, and lost those blocks.
Format 5 records nothing of that in the tree, so the root and the holder can have the same state after both. An abort would split the deal in the second, as it did before the earlier fix.
So operators decide, as `health` advises. They let the root hear that ledger. If it is gone for good, they expel the root on the others, guess each tree, and let the root back.

**Tests.** `TestAHolderInFormatFiveIsToldToSwitchOnceItsRootIsOpen`. No tree begins in format 5 any more, but an earlier release can leave one in flight.
So `tools/faults/cut-beside-format-5-locks-past-switch.sh` and `TestATreeFromFormatFiveEndsAfterACutWithoutALedgerThatWasLongExpelled` are expected to fail.
