# Clocks that were put back hid that a ledger had been

**Found by** a model that tested format 7 before its release.

**How it showed.** A ledger's machines were put back to images with their clocks, or a lost block had set its time back. The backup and a client both showed a later block, yet the ledger went on, and an id committed twice.

**Cause.** A certificate that was ahead of a validator was compared with its blocks only by their times, which then did not pass it.

**Fix.** Until a validator has computed the header that it was shown, it signs only blocks that it or f + 1 seats have signed. Headers of recent heights are compared as well as their times.
A peer's first answers count even if the ledger is already running, and a client's certificate is passed on even by a validator that keeps up.

We did not exempt the blocks that are in the log at a start. The engine goes on ordering blocks that nobody signs, so one restart would have let those through.

**Cost.** A certificate that is a moment ahead of a validator costs each of the others a check, and that validator anticipates nothing until it has got there.
A ledger that has been put back may only stand still and warn, since the empty blocks that fill its window have no reading to prove it by. Nothing is then noted on disk, so if its only witness was a client, a restart forgets that until it connects again.

**Tests.** `TestALedgerThatWasPutBackWithItsClocksCertifiesNothingBelowAWitness`, `TestBlocksBelowAWitnessAreCertifiedAgainAfterAPowerCut` and `tools/faults/wrong-clocks-hide-put-back.sh`.
