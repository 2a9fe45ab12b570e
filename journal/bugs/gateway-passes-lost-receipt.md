# The gateway passed a lost receipt when it could not ask about cuts

**Found by** a model that tested the clients, on real processes.

**How it showed.** A cut lost a payment. While the validators were paused, `POST /v1/verify` answered 200 and "committed" for its receipt, and it did so again just after they woke.

**Cause.** The gateway dropped the result of its look for cuts, and remembered a failed look as done.

**Fix.** It asks until the ledger answers or the request's time ends, and then gives 503. Only an answered look is remembered. A receipt that fails anyway needs no look.

**Cost.** The gateway passes no receipt of a ledger that it cannot reach. `calltree verify` still checks one offline, and says that it could not ask.

**Tests.** `TestAMemberLearnsWhatACutHasLost` in `cli`, and `tools/faults/gateway-passes-lost-receipt.sh`.
