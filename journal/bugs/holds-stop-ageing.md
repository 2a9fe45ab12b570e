# Holds on a ledger with no quorum stopped ageing

**Found by** a model that tested the explorer in a browser.

**How it showed.** After 31 s without a quorum, the explorer gave a hold's age as 523 ms. `health` said the same, and `in-doubt` left the hold out as too young.

**Cause.** Ages are counted by the ledger's time, which only a block moves.

**Fix.** An inspection carries the validator's clock. The tools take the third highest of those clocks, as the next block would, and add the time for which
the ledger has stood. Two wrong or lying clocks among five answers change nothing. No block's result changes.

**Tests.** `TestOperatorsSeeWhatAPartitionStrands` on processes, `TestHoldsAgeWhileTheirLedgerStandsWhateverTwoClocksSay`, and `explorer-truth.test.ts` in Chromium.

**Limits.** The API's ages and the metric stay by the ledger's time. Alerts take the highest value of any validator, so one that was merely cut off would otherwise
raise a false one. With fewer than three answers the lowest clock is taken.
