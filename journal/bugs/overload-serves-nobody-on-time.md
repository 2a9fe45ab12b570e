# In an overload, almost no call was on time

**How it showed.** At three times the peak the ledgers kept their rate, but under 1% of the commits were applied within a second.

**Cause.** The door allowed 0.7 s and eight gaps for a decision, which is under half of a deal, and never took fewer than 1,750 calls.

**Fix.** Once it has had to refuse a call, it [allows 0.32 s](../on-time.md).

**Tests.** `TestCallsThatAreTakenInAnOverloadAreOnTime`, and `tools/overload.sh`.
