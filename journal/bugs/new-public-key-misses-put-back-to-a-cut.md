# After a change of public key, a backup misses a put-back to before a cut

**Found by** a tester of the cuts that are kept in `tip/`. It is open, and no fix has been tried.

**How it shows.** A shipper has only a public key, and gets a new one after a cut. All machines are put back to just before the cut, and the shipper keeps the new key. A confirmed id commits again.

**Cause.** By reading, the cut's object is not written again under the new key, so the shipper takes it for damaged. The last tip of each epoch probably has the same gap. Both should be renewed with the history.

**Test.** `tools/faults/new-public-key-misses-put-back-to-a-cut.sh` is expected to fail.
