# A CometBFT seat that had rebuilt its state hid that it had pruned

**Found by:** a model that tested ordering, the block path and storage.

**How it showed.** Two seats rebuilt their states. Later a validator came back from a long absence and was needed for the quorum. It never took a
snapshot, and the ledger stood still.

**Cause.** A founder rebuilds from height 0, and opening the engine there lowered the log's base to 1. A laggard takes a snapshot only when
three seats report a base above its height.

**Fix.** The base is never lowered.

**Tests.** `TestAValidatorThatStartsBelowWhatItHasPrunedStillSaysSo`.
