# A mirror kept the fork that a cut had given up

**Found by** a tester of the fix of [its other half](resume-skips-fork-before-cut.md).

**How it showed.** A ledger was restored from old images and ran on, and a mirror followed it. Operators then kept the original history with
`recover --keep`. The mirror said that it was up to date, kept the lost payment, and lacked the kept one.

**Cause.** A reader took the kept history for the later one. Time cannot tell this case from a plain cut.

**Fix.** `recover` looks for the last block that each source which it leaves out has in common with the kept history, and the cut names the next. Both
SDKs send readers back to there. An operator who has left out a fork signs no cut that names none.

**Cost.** A binary search of each such source. Where only a receipt shows the fork, readers go back to the first block.

**Tests.** `TestACutSaysWhereTheHistoryThatItGivesUpHadParted`, `TestAReaderResumesAtTheForkThatACutNames`, `fork.test.ts`, and the fault script of this name.
