# Streams with a peer on the previous release stopped for good after a partition

**Found by** a model that checked a record of requests, before the release of format 7.

**How it showed.** One ledger ran the new release, and its peers ran b4049aa6. After a partition of 2.5 s under load, holds stayed and `health` said
"cannot reach" both ways. The links were up, and no log said why. The switch to format 7 made no difference.

**Cause.** A validator drops any message from another that has a field it does not know. `Position` had gained `replayed`, which was sent in every format,
and `own_handovers`, which depended on the sender's format and not on the receiver. So the old validators heard no offer and no answer. Pushed deliveries still
arrived, which hid that until one was lost. The first guess, compressed batches, was wrong: those depend on the format that the receiver has certified.

**Fix.** A validator whose link shows an earlier release gets a position with only the fields of format 6. The link decides, and not the peer's format, so that
a peer in format 6 on the new release is still a full witness. While there is no link nothing is left out, and an old validator may lose that one message.

The other new fields were checked. Those within a ledger depend on its own format (pulses, shares, Simplex, copied changes), or on the link (backup reports,
shown certificates). Those in batches depend on the destination's format.

**Test.** `TestStreamsWithAPeerOnTheEarlierReleaseGoOnAfterAPartition` in `internal/validator/blockpath` holds every message against the fields that b4049aa6
knows, where an earlier test looked for four by name. `tools/faults/old-peer-stalls-after-partition.sh` runs the two programs.
