# A copy of a peer's folder passed as a validator's own

**Found by** a tester of this release.

**How it showed.** Six lost disks were filled with copies of the seventh, which had stopped earlier. All ran at once, and money was spent twice.

**Cause.** A stamp named only the ledger, and the counts of its seats rise together.

**Fix.** The stamp also names the node key, and another key's folder is stale.

**Cost.** A stamp of e06120f6 names no key until its first start on this release.

**Tests.** `TestWhichFoldersAreStale`, and `tools/faults/peers-folder-passes-as-own.sh`.
