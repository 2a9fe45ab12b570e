# `validator init` made a used key pass for an unused one

Found by a tester of f8f3e02b. The code was the same in 356aa418.

**How it showed.** Operators set up new machines with `validator init`, and put their sealed keys there. The empty folders counted as sound,
and seven of them began the ledger again from its genesis.

**Cause.** The mark of a new key did not say which key that was.

**Fix.** The mark notes a digest of both public keys, and counts as lost beside any others. `init` always makes the BLS key, so that covers
a node key in an HSM too. For a founder, the BLS key that counts is the one in the genesis. Earlier marks have no note, and read as before.

**What is left.** Under Ed25519, a validator that joined later, whose node key is in an HSM, and whose operator runs `init --key` again and
does not put the sealed `bls.key` back, still passes for unused. It warns that it is listed with another BLS key.

**Tests.** `TestAnUnusedMarkSaysNothingOfOtherKeys`, `TestANewFoldersMarkHoldsOnlyForTheKeysThatCameWithIt`,
`TestFoundersWhoseMarksWereMadeWithOtherKeysBeginNoLedger`, and the fault script of this name.
