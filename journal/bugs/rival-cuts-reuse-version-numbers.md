# Rival cuts gave one version number to two sources

**Found by** a model that read the code of cuts.

**How it showed.** Two cuts from one state both went on from version 1,002, so a draft that was signed after one could run another source after the other. Whole cuts skipped nothing.

**Cause.** The [gap](cut-reuses-version-number.md) depended only on the cut's number, which rivals share.

**Fix.** Each cut's number chooses a range of ten million, and its digest any number in that. Whole cuts skip too.
We first spaced the places 1,000 apart, which left only 10,000 of them, though few histories use more than a handful of numbers.

**Cost.** Versions have eight digits after a cut.

**What was left.** Rivals that give out j and k numbers of one contract share one in j + k - 1 of ten million cases. We held that this could not be fixed, since a call bound a version by 32 bits and nothing else.
From format 7 it also [names its cut](../signed-cuts.md), so no draft of one rival starts under the other, whatever the numbers.

**Tests.** `TestRivalCutsGoOnFromNumbersThatAreFarApart`, `TestRivalCutsOfFewVersionsMeetLessThanOnceInAMillionTimes` and `TestNoDraftOfOneCutRunsAVersionOfItsRivalOrSuccessor`.
