# Scheduling a later contract version cancelled an earlier one

**Found by** a model that tested the operator's tools.

**How it showed.** Version 2 was enacted from block 68, and then version 3 from block 1,000,000. Version 1 went on running after block 68.

**Cause.** An activation replaced every one of its contract that was still to come.

**Fix.** From format 4, an activation says what runs from its height on, and nothing about earlier blocks. It replaces only what was due at that height or later,
and an earlier schedule of the same version, which is how one is put off.

**Test.** `TestAVersionThatIsScheduledForLaterLeavesAnEarlierOneStanding` in `internal/ledger`.
