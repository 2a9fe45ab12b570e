# A root said that a ledger lacked a commit which it had settled

**Found by** the simulator of cuts, in seed 891 with expiry, rivals and settlements.

**How it showed.** A participant settled a commit while its root was expelled, and was then cut to a state that had it. The root's records had expired, and it named the whole deal as split.

**Cause.** The root went by the last of its blocks that the participant had heard. The participant did report the settlement, but only a root that had been cut read such reports.

**Fix.** Every root marks the commits that the participant reports as listed. Those marks used to hold for good, so they would have hidden a loss in a later, deeper cut. Marks and periods now have the number of the peer's cut, and the later one counts.

**Cost.** One small key for each such commit, and for each period. A root in format 5 keeps neither.

**Tests.** `TestASettledCommitWithNoRecordIsNamedOnlyOnceACutLosesIt` and `TestSeedsThatHaveFoundBugs`.
