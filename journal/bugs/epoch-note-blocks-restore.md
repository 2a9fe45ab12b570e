# The note of the epoch kept two validators out of a restored ledger

**Found by** a model that tested the operator's tools.

**How it showed.** A lone ledger changed its scheme after its last backup, and lost all seven disks. Five were restored from that backup. The other two
waited for ever for the epoch in their `node.key.epoch`, which no longer existed.

**Cause.** An empty validator did nothing at all until it had heard of its noted epoch.

**Fix.** Until then it only leaves its own seat out of the five that must answer, and does not start from the genesis. Five other seats that run an
epoch are more than kept keys can be, so it takes their snapshot.

**Test.** `TestAnEmptyValidatorRejoinsFiveThatWereRestoredToAnEarlierEpoch`.
