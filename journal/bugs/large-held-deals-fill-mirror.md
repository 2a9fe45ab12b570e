# A few hundred large deals took a mirror to gigabytes

**Found by** a tester of 356aa418.

**How it showed.** 301 held parts of 180 MB took 1.8 GB, and made other deals 9 s late.

**Cause.** The bounds counted parts, and every transaction encoded them all. The bound also gave way for any ledger that another waited for, so two
healthy ledgers could draw each other on without end.

**Fix.** What is held, what is read ahead, each statement and each script are bounded in bytes. A full sieve reads only the ledger for which its
oldest block waits. The same load now takes 449 MiB, and other deals are 0.3 s late.

**Cost.** At 256 MiB the ledgers that have most of it wait. The ledger that is waited for longest is read whatever it adds, since nothing could be let
through otherwise.

**Test.** `TestWhatIsHeldIsBoundedInBytes`, `TestTwoLedgersDoNotDrawEachOtherOnWhileAThirdIsDown`, and `large-held-deals-fill-mirror.sh`.
