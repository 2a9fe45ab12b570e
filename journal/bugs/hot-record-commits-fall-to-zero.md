# A record that was offered more than it could serve committed nothing

**Found by** a tester of 397c831.

**How it showed.** Deals that lock one record were sent at 15 a second, and it could serve about five. Once its line was a deadline long, commits fell to about zero and stayed there.

**Cause.** A lock serves the oldest first, so each tree got it just before its deadline, and held it in vain.

**Fix.** From format 6, a tree that has waited for longer than it has left is refused as `conflict`, if the last in its line has waited under half as long. Whoever gets the lock then has about half of its time.
The retry keeps its age, so nobody starves. A burst that arrived together is not thinned.

**Ways not taken.** Measuring each line's pace would refuse sooner, but needs state in checkpoints. Serving the youngest first breaks wound-wait.
A first version compared the time that the two trees had left. That refused a credit with a short deadline for which others were waiting.

**Measured.** With 50 deals a second offered, 47 of those sent in eight late seconds committed, and 49 of those in the first eight. With retries it was 58 and 65. Each is one run on four shared cores.

**Cost.** A tree that might just have made it can be refused at half of its time. A refused tree has kept its other locks until then.

**Tests.** `TestARecordThatIsOfferedTenTimesWhatItCanServeKeepsItsRate` and `TestABurstThatARecordCanServeInTimeIsNotRefused` in `internal/ledger`.
