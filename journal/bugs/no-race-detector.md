# Nothing ran the race detector

**Found by** a model that reviewed the code.

**How it showed.** Two of the driver's tests failed under `-race`, and a new test of the API did too.

**Cause.** All three races were in the tests' fakes. Two hosts had methods with value receivers, which copied a field while the test wrote it.

**Fix.** The fakes are mended, and CI runs `make race` on the packages that have goroutines. It found no race in the product.

Under the detector, on a machine with a load of 70, two other tests missed limits of time: seven rotations took 80 s of one's 90, and a follower's stalls made it ask again 40 times.
Their limits are unchanged, and `make test` still judges them. `make race` fails only on the detector's reports. The command line's tests are left out, since they took over ten minutes.

**Cost.** About three minutes of CI.
