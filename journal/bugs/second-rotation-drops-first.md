# A second rotation cancelled one that had been enacted

**Found by** a model that tested the operator's tools.

**How it showed.** Two rotations were enacted before either newcomer started. The first leaver kept its seat and its keys, and `health` passed.

**Cause.** The ledger keeps one waiting rotation, and overwrote it.

**Fix.** From format 4 it refuses a rotation of another seat while one waits, and so does `propose`. One of the same seat still replaces it, and `review` says so.

**Test.** `TestARotationThatWaitsGivesWayOnlyToOneOfTheSameSeat` and `TestALedgerJoinsAndValidatorsChangeUnderLoad`.

**Cost.** A newcomer that never starts must be called off before another seat can change.
