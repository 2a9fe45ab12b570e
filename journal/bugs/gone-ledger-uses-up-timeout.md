# Looking for gone ledgers used up a short timeout

**Found by** a model that read [the fix for expelled founders](all-fails-after-expulsion.md), which caused it. It was never released.

**How it showed.** With an expelled ledger frozen, `member list --timeout 3s` exited with 4 and showed nothing of the healthy one.

**Cause.** The search had 3 s whatever the timeout. It also began by asking every validator for handovers, which takes all of that time if one of them hangs.

**Fix.** The search has at most half of the time that is left, and the handovers at most half of that.

**Test.** `TestAGoneLedgerIsLeftOutThoughValidatorsHangAndTheTimeoutIsShort` in `cli`.
