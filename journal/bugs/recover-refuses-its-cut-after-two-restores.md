# A new cut followed the cut of a history that had been left out

**Found by** the search of disasters, with seed 745.

**How it showed.** The machines were restored from images twice, across a cut and a rotation, and the operators kept the backup's history. `recover` refused the cut that it had drafted, since a
receipt went past the epoch which that cut ended. A simpler case was worse. The folders were put back to before a cut, confirmed more calls, and were kept with `--keep`. The new cut
then kept their blocks only up to the height of the other history's cut, so confirmed calls of the chosen history were lost.

**Cause.** The draft took its list of handovers before the other history had been left out, so it followed that one's cut and gave up what that had given up.

**Fix.** The chain is chosen once, after one history has been rebuilt. A cut that was left out was at first still followed if one of the drafter's validators had entered it.
[That case was fixed later](entered-cut-shortens-chosen-history.md).

**Test.** `TestTheCutOfAHistoryThatIsLeftOutTakesNoBlockFromTheOneThatIsKept`.
