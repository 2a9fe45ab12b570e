# One flipped bit in a table's footer made a validator panic at every start

**Found by:** a model that tested ordering, the block path and storage.

**How it showed.** With the lowest bit of a table's format version flipped, Pebble panicked at each start, until an operator deleted `state/`.

**Cause.** No checksum covers that version, so the table was read in another layout.

**Fix.** Every release has written one version. Before Pebble opens a folder, a whole table that names another counts as damage, and the state
is rebuilt. CometBFT's log gets the same check. Pebble's next format has a checksum, but would protect neither the tables that exist nor
a flip to an older version.

**Tests.** `TestAnyFlippedBitOfATablesVersionIsDamage`.
