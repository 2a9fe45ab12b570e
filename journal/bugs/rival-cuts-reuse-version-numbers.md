# Rival cuts gave one version number to two sources

**Found by** a model that read the code of cuts.

**How it showed.** Two cuts from one state both went on from version 1,002, so a draft that was signed after one could run another source after the other. Whole cuts skipped nothing.

**Cause.** The [gap](cut-reuses-version-number.md) depended only on the cut's number, which rivals share.

**Fix.** Each cut's number chooses a range of ten million, and its digest one of 10,000 places in that. Whole cuts skip too.

**Cost.** Versions have eight digits after a cut. Two rivals still share a place once in 10,000 times, since a version has only 32 bits.

**Tests.** `TestRivalCutsGoOnFromNumbersThatAreFarApart`.
