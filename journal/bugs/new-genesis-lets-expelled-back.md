# A new ledger under an expelled one's name let the old validators back

**Found by** a model that tested the operator's tools.

**How it showed.** Five operators approved seven new validators, and the ledger lifted the expulsion of the old ones.

**Cause.** `registerPeer` ignored a proposal's validators unless their epoch was later than the known one.

**Fix.** From format 4 the ledger refuses any set but the known one or a later one. `propose ledger` refuses another genesis under a registered name.

**Test.** `TestAnExpelledLedgerComesBackOnlyUnderTheValidatorsThatWereApproved` and `TestALedgerJoinsAndValidatorsChangeUnderLoad`.

**Cost.** A name cannot be used again, and a folder must know the newest validators of a ledger to let it back.
