# Rival cuts gave one version number to two sources

**Found by** a model that read the code of cuts.

**How it showed.** Two cuts from one state both went on from version 1,002, so a draft that was signed after one could run another source after the other. Whole cuts skipped nothing.

**Cause.** The [gap](cut-reuses-version-number.md) depended only on the cut's number, which rivals share.

**Fix.** Each cut's number chooses a range of ten million, and its digest any number in that. Whole cuts skip too.
We first spaced the places 1,000 apart, which left only 10,000 of them, though few histories use more than a handful of numbers.

**Cost.** Versions have eight digits after a cut.

**What is left, and why it cannot be fixed.** Rivals that give out j and k numbers of one contract share one in j + k - 1 of ten million cases.
A signed call binds a version by 32 bits and nothing else, and programs of earlier releases go on signing such calls. Rivals are made without knowing of each other, from one state
and by one rule, and there are more possible cuts and sources than numbers. So whatever the rule, some two must give the same number to different sources.

**Tests.** `TestRivalCutsGoOnFromNumbersThatAreFarApart` and `TestRivalCutsOfFewVersionsMeetLessThanOnceInAMillionTimes`. `TestNoRivalCutsShareAVersionNumber` is expected to fail.
