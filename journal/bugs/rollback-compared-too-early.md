# A ledger that was put back could carry on

**Found by** a model that looked into a test which had failed once.

**How it showed.** Once, the test that puts whole machines back saw the ledger run on for two minutes, while its peer refused all its batches.

**Cause,** as far as reading shows. A peer's certificate of a lost block is compared once with the archive. If the ledger had executed that height and not yet published it, the archive had nothing,
and that counted as a match. After a restart of under 2.5 s, the blocks' times no longer show the loss either.

**Fix.** A certificate is compared again after 2 s. Comparing until it was found let one peer cause too many reads.

**Test.** `TestALostBlockIsComparedAgainIfTheArchiveLackedItsHeight`.

**Cost.** One read of the archive every 2 s for each peer that goes on showing an old certificate.
