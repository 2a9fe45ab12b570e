# A restore forgot receipted payments, and revived a stolen key

**Found by** a model that tested the operator's tools.

**How it showed.** A ledger was restored from the last night's backup, and its peers confirmed it. A payment since then was gone, and its money was spent again. Both receipts verified, and `health` passed.
In another run, a key that had been replaced as stolen spent its member's balance.

**Cause.** Peers were asked only whether they had seen a later block. What stayed on one ledger had left them no trace, so their silence proved nothing.

**Fix.** Without proof that nothing is missing, a ledger goes on only by a [cut](../cuts.md) that admits the loss. Members must accept it, and `verify` then names it for the first receipt. The ledger
refuses the keys that any peer has retired.

**Tests.** `TestACutBarsTheKeysThatPeersHaveRetired`, and `restore-forgets-receipted-payment.sh` and `restore-revives-stolen-key.sh` in `tools/faults`.
