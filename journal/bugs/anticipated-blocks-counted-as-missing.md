# A block that was signed before it was final made a sound log look as if it had a gap

**How it showed.** A distant validator stopped after it had signed an anticipated block. The check of its backup then said that its log was not whole. If that block had been passed over,
`recover` said that blocks were missing, and restored nobody without a cut. With open slots, a stop under load leaves up to eight such blocks.

**Cause.** Any recorded signature above the last final block counted as a gap.

**Fix.** One counts only if the log's latest notarization neither leads to its block nor has passed that over.

**Test.** `TestBlocksThatWereSignedAndPassedOverAreNotMissing`.
