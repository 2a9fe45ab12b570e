# A leaver on a full disk erased its keys, and could never start again

**Found by** a model that followed the leads in storage and the operator's tools.

**How it showed.** `data/` was full at the handover. The leaver exited, and every start then failed for want of `node.key`.

**Cause.** It erased its keys even if it could not write `retired`, and only that file lets it start without them.

**Fix.** Each start reserves the room in `retired.reserved`, which is overwritten and renamed. If that fails too, the leaver keeps its keys, logs an
error, and tries again.

**Test.** `TestKeysAreErasedOnlyOnceARecordNamesThem`. The script shows the reserve at work on a full disk.

**Cost and limits.** A leaver whose disk takes no write at all keeps its keys until that is mended.
