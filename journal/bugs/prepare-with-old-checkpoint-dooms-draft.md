# `prepare` bound no version after missed rotations

**Found by** a model that tested the fixes to the clients.

**How it showed.** With a folder that had missed three rotations, `prepare` and a new gateway bound the first version of an upgraded contract. The draft was
rejected once all had signed it, and its id was used up.

**Cause.** `ContractVersion` asked only the validators that the client knew, and its failure looked the same as having no connection.

**Fix.** It looks for handovers meanwhile, and asks the successors. It gets five seconds in place of one, and `prepare` asks with the key of a party if it has one,
since another member in the folder may not belong to that ledger. `prepare` says so when it has learnt no version.

**Test.** `TestAContractsVersionIsLearntAfterMissedRotations` in `client`.

**Cost.** Where packets are dropped and not refused, a `prepare` with no connection and no `--contract-version` takes five seconds.
