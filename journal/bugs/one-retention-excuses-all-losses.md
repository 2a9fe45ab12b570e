# One validator's retention excused everybody's loss

**Found by** a tester, before floors were released. e06120f6 has it too.

**How it showed.** The only survivor had an `archive_mib`. Once the others were recovered from it, `events` gave half of the history and exited with 0.

**Cause.** `recover` gave everybody the lowest floor among its sources, even if there was only one.

**Fix.** Each validator gets its own floor, or one that f + 1 are shown to have reached.

**Cost.** The operators must accept such a loss with `forget-history`.

**Test.** `TestARecoveryGivesOneValidatorsFloorToNoOther`, and `tools/faults/one-retention-excuses-all-losses.sh`.
