# The runbook for a member's new key made a folder that knew only the genesis

**Found by** a model that tested the clients.

**How it showed.** After a ledger had been added, or all seven validators replaced, `enact` failed from the new folder. A running gateway also did not learn of an added ledger.

**Cause.** The runbook copied only `genesis.pb`. The gateway read its folder again only when the checkpoint changed.

**Fix.** The runbook copies all but the members' keys. The gateway also watches `ledgers/`.

**Tests.** `TestOperating` runs the new step, though with no later ledger. `TestARunningGatewayLearnsOfALaterLedger` is in `cli`.
