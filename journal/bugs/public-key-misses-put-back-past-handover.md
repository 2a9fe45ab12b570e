# With a public key, a backup did not stop a ledger that was put back past a handover

**Found by** a tester of [the tips](public-key-ships-over-backup.md).

**How it showed.** The shipper had only a public key. Every machine was put back to before a change of scheme or a cut, and a payment committed twice.

**Cause.** A ledger can check only a certificate of its own epoch, and such a shipper can read only tips. The first tidying after a handover deleted all those of the old epoch.

**Fix.** The last tip of each epoch is kept.

**Cost.** One small object for each epoch.

Images from just before a cut need [the cut itself](public-key-misses-put-back-to-a-cut.md).

**Tests.** `TestTheLastTipOfEachEpochIsKept`, and `tools/faults/public-key-misses-put-back-past-handover.sh`.
