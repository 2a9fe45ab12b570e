# Refused, rationed or crowded timers held up all others of their contract

**Found by** testers of 356aa418, with `refused-timers-hold-up-the-rest.sh` and `repeating-timers-ration-all-others.sh`. A sound timer was minutes late.

**Cause.** A contract had one queue by time, with one pause after refusals, one ration, and one limit on undecided firings.

**Fix.** From format 8 it has [lines](../lines-of-timers.md), which take turns.

**Cost.** A checkpoint names up to 512 lines for a contract. A contract may have 4,000 undecided firings in place of 2,000, and first firings are refused at the ledger's whole rate.

**Tests.** `TestTimersThatWaitForAMissingLedgerHoldUpNoOthers`, `TestRationedTimersHoldUpNoOthers`.
