# A rotten file of cold history was found, and neither mended nor reported

**Found by** a tester of the [fix](shipper-never-reads-back.md).

**How it showed.** With `local_history_mib`, the shipper logged a damaged file once. `health` had no warning, and a dry run failed on that file, although the peers had its blocks.

**Cause.** The shipper had the archive read the file, so that it would fail and be mended. The archive served that from a sound copy in memory.

**Fix.** It drops that copy first.

**Cost.** One more download of a rotten file.

**Tests.** `TestACopyInMemoryHidesNoDamageFromARereading` and `tools/faults/rotten-cold-history-stays.sh`.
