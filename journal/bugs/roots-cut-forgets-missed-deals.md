# A root's own cut made it call a split deal applied

**Found by** a tester of format 6, before its release.

**How it showed.** A participant was cut past its root's records, so the root called a sale split. The root was then cut to before that news, and called the sale applied.

**Cause.** Only the root kept which of its blocks the peer had missed.

**Fix.** The peer keeps that too, and repeats it whenever the two get level.

**Cost.** Three numbers for each such cut. The root does not regain which deals of that period still had a record, so it calls those split even if the peer has made them good.

**Test.** `TestARootThatIsCutLearnsAgainWhatAPeerHasMissed`.
