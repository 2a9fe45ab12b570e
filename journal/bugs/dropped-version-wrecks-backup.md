# A backup restored nothing once an old contract had left the binary

**Found by** a tester of e06120f6.

**How it showed.** Version 1 of a Go contract was dropped, as the manual allows. The backup was called current, but that binary could not execute its
log.

**Cause.** A quiet ledger ships no checkpoint for a long time, so its log still had calls of version 1.

**Fix.** The label names the binary's Go contracts with the node key. A start with other contracts ships a new checkpoint, and the backup is not
whole until then.

**Test.** `TestABinaryWithOtherContractsShipsACheckpointAfterAllTheLog`, `tools/faults/dropped-version-wrecks-backup.sh`.

**Cost and limits.** One checkpoint for each change of the Go contracts in a shipper's binary.
