# Dry runs probed hidden keys until governance had located raw ids

**Found by** a tester of e06120f6, in reading [the earlier fix](old-key-check-reveals-hidden-keys.md).

**How it showed.** On a contract from 93253d6 whose raw ids nobody had located, a dry run with the id `LC1/approved` was rejected only if the hidden key `lc/LC1/approved` existed.

**Cause.** Until that proposal the ledger looks under the raw form of every id, and it did so for dry runs too, which are free.

**Fix.** From format 6, such a dry run is refused as `conflict` whether the key exists or not, unless a signer may read it. The reason names the proposal that is missing.

**Cost.** Until that proposal, such a contract cannot rehearse an id with a mark.

**What cannot be done.** A real call still tells whether the key exists, and so does a dry run under a prefix that governance has named. The earlier entry has the proof: the ledger must either tell that,
pay an old invoice twice, or refuse every id with a mark.

**Test.** `TestADryRunProbesNoHiddenKeyWhileRawIDsAreUnlocated` in `internal/ledger`.
