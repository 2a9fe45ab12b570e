# A keeper looked dead

Found by a tester of e06120f6.

**How it showed.** A leaver that still kept history closed its admin address. `ValidatorDown` paged, and a probe of `/live` would have had the only copy killed.

**Cause.** Only a node started that server, and a keeper is no node.

**Fix.** A keeper serves `/live`, a `/health` that says what it is, and the metrics of its process. If the address is taken, it lends history all the same.

**Test.** `TestHistoryOutlastsRotationsThatAreQuickerThanCopying`.
