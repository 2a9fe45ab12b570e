# `verify` exited with 0 for a dry run

**Found by** a model that tested the clients.

**How it showed.** A rehearsal's receipt, checked against its own draft, passed as "these very terms". The gateway answered 200. Nothing had moved.

**Cause.** The verdict was the outcome's error, and a rehearsal has none.

**Fix.** The terms of a dry run are refused, whatever the outcome, since its rejection says nothing of the id either.

**Test.** `testADryRunProvesNoDeal` and `testGatewayDrafts` in `cli`.
