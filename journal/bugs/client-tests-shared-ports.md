# A validator of one client test passed for another test's

**Found by** a model that looked for why a test's call had once stayed pending.

**Cause.** The client's tests all use the same keys. A validator that was given the port of another test's stopped one passed for it. Doing that on purpose gave the same failure.

**Fix.** A test keeps its addresses until it ends (`listenFor` in `client/script_test.go`). The product is unchanged.
