# Validators of a later ledger with different geneses passed as healthy, and then split

**Found by** a model that tested the operator's tools.

**How it showed.** Three operators of a joining ledger kept an earlier edition of its genesis, with one member fewer. All seven certified blocks until that member called,
and the ledger then stood still. The right file did not repair the three, whose checkpoints had the wrong members.

**Cause.** Only the consortium's id was compared, and it does not cover a later ledger's own genesis.

**Fix.** The validators of one ledger compare that file's digest in their hellos, make no link if it differs, and warn of it. The data folder remembers the digest, and is refused
under another. It costs one small file.

**Tests.** `TestStrangersAreNeitherHeardNorSpokenTo` and `TestAStateIsNotOpenedUnderAnotherGenesisOfItsLedger`.
