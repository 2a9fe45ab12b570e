# Calls were refused long after an overload had ended

After an overload of over five seconds, a ledger at half its peak could go on refusing a few calls in a hundred. The door's limit stayed just above the load,
each slow moment passed it, and each refusal kept that limit for six more seconds. No release had this.

[Ending an overload](../ending-an-overload.md) has the fix, and `TestSlowMomentsDoNotKeepSheddingAlive` in `client` tests it.
