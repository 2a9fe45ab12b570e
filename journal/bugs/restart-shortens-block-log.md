# A restart cut the block log to 256 MiB, whatever `block_log_mib` said

**Found by** a model that fixed the pruning of CometBFT's log, by reading.

**Cause.** Simplex reads only the end of a long log as it starts, and deletes the rest. It was not told of the setting, so a peer that was far behind needed a snapshot sooner than its operators had chosen.

**Fix.** It keeps `block_log_mib` if that is more. **Cost:** a start reads that much.

**Test.** `TestRestartKeepsAsMuchAsTheOperatorHasAskedFor`.

## The log's index is no fault

Another lead was that the log's index in memory grows with the state, since the log is kept as large as the state. It does, but it levels off. Each block counts for at least
16 KiB, and its two entries in the index take a few hundred bytes, so the index stays at about 2% of the state's size.
