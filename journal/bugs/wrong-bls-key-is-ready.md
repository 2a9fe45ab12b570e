# A validator with the wrong BLS key counted as ready

**Found by** a model that tested the operator's tools.

**How it showed.** Two validators of an Ed25519 ledger held other BLS keys. After the change to BLS, `health` found all seven ready, and stopping one halted the ledger.

**Cause.** Only `validator check` and `approve` compared that key with the seat's.

**Fix.** A running validator compares them too. It warns under either scheme, and is not ready under BLS.

**Test.** The test of a change of scheme in `cli/scheme_test.go` starts such a validator again.

**Cost.** None.
