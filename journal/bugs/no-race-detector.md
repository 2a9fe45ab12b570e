# Nothing ran the race detector

**Found by** a model that reviewed the code.

**How it showed.** Two of the driver's tests failed under `-race`, and a new test of the API did too.

**Cause.** All three races were in the tests' fakes. Two hosts had methods with value receivers, which copied a field while the test wrote it.

**Fix.** The fakes are mended, and CI runs `make race` on the packages that have goroutines. It found no race in the product.

At first `make race` failed only on the detector's reports. It has since been [made stricter](tests-made-strict-again.md).

Three other tests failed under the detector, because they depended on the machine's speed.

| test | cause | now |
| --- | --- | --- |
| `TestNoBackupPassesWithHistoryThatIsDamagedOrYetToBeCopied` | It cut the seats off from history, but not the leaver. After about six seconds a validator asks that keeper, and its archive becomes whole | The leaver ends before it can lend anything |
| `TestHistoryOutlastsRotationsThatAreQuickerThanCopying` | Seven rotations and the copying shared one deadline of 90 s. On a machine with a load of 70, the rotations took 80 s | Each rotation has that deadline, and so has the rest |
| `TestAFollowerThatHasCaughtUpAsksForNothingMore` | A follower rightly asks again when one feed is 0.9 s behind another, as a stall of the machine can make it | It runs over pipes on a clock of its own, and allows no request, where it allowed 23 |

**Cost.** About three minutes of CI.

**A second reading,** by a model that had written none of this. The first change removes a race from the set-up, and keeps every check. The third is stricter. The second was weaker
than at 93253d6, since it gave the test eight times as long. The test has one deadline of 90 s again, which is longer only under the detector.
