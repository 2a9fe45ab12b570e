# `validator init` made a used key pass for an unused one

Found by a tester of f8f3e02b. The code was the same in 356aa418.

**How it showed.** Operators set up new machines with `validator init`, and put their sealed keys there. The empty folders counted as sound,
and seven of them began the ledger again from its genesis.

**Cause.** The mark of a new key did not say which key that was.

**Fix.** The mark notes a digest of both public keys, and counts as lost beside any others. `init` always makes the BLS key, so that covers
a node key in an HSM too. For a founder, the BLS key that counts is the one in the genesis. Earlier marks have no note, and read as before.

Only the ledger knows the BLS key of a validator that joined later, and under Ed25519 that could vote with a newer one. So the mark is compared
with the validator's seat too, whenever a state is opened or a handover is executed. If they differ, the mark is lost for good, and the
replica starts again as a stale one. That costs one restart of the replica.

**Tests.** `TestAnUnusedMarkSaysNothingOfOtherKeys`, `TestANewFoldersMarkHoldsOnlyForTheKeysThatCameWithIt`,
`TestFoundersWhoseMarksWereMadeWithOtherKeysBeginNoLedger`, `TestAMarkIsLostOnceTheLedgerListsOtherKeysThanItWasMadeFor`,
`TestALaterValidatorWhoseMarkWasMadeWithOtherKeysKnowsThatItMayHaveVoted`, and the fault script of this name.
