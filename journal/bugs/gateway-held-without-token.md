# A stranger could hold all of the gateway's connections

**Found by** a model that read the code against its libraries.

**How it showed.** 130 requests with no token, whose bodies never came, shut the member out of a gateway with 128 descriptors.

**Cause.** The server reads a body before it sends the 401, with no deadline, and nothing bounded connections. Also, a token that its group could read was accepted.

**Fix.** A connection waits in the same kind of lobby as a validator's until it has shown the token, so newcomers push out the oldest strangers. A request with no token
ends its connection within a second. The token's file must be its owner's alone.

**Test.** `TestOnlyTheTokenKeepsAConnection` in `internal/ops/gateway`, and `testGatewayGuards` in `cli`.
