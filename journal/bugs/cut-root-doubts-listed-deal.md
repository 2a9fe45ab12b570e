# A root that was cut after its peer denied that the peer had applied a deal

**Found by** reading `unlisted.go`. A test of the ledger alone repeats it.

**How it showed.** A peer was cut past the root's records, and applied a deal from the oldest one that was left. The root then lost those blocks in a cut of its own, and never called the deal applied again.

**Cause.** The period that a peer has missed ends at a time, and a record that is left can be of that very millisecond. The root marks such deals as it lists them. The peer gave the period back, but not the marks.

**Fix.** The period also names the last batch whose records were gone. The root marks the later ones again, up to the first that is past the period.
A deal that the peer had settled needs nothing, since the peer reports it again at every restart of their streams.

**Test.** `TestARootThatIsCutCallsNoDealMissedThatItHadListed`.
