# With a small retention, a crash of all seven stopped the ledger for good

**Found by:** a model that tested ordering, the block path and storage.

**How it showed.** All seven were killed while three or four had written the newest checkpoint. The rest could not get the certificates of the
blocks that they replayed, and asked without end for a snapshot that nobody could make.

**Cause.** The archive was trimmed by size alone, though a validator whose checkpoint is past a block cannot sign it again. And a validator
that lacked a certificate asked for a snapshot at the height that it had executed, which is up to 64 blocks further on.

**Fix.** A retention never drops the blocks after the third-newest checkpoint. `archive/replayed.go` says why that is enough for any five,
which covers a split of two and four. The archive keeps those heights in the name of an empty file, because the retention is applied
before the state is opened. A validator that lacks a certificate takes any snapshot from that height on.

**Tests.** `TestALimitKeepsTheBlocksThatValidatorsMayReplay` shows the first half, and `TestAnyFiveValidatorsMakeProgress` the second.

**Cost.** An archive exceeds its retention when the last three checkpoints' blocks are larger than that.
