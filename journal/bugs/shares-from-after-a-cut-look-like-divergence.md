# A validator that had missed a cut stopped, and blamed its binary

**Found by** a model that recorded runs with cuts, in 2 of 5 cuts.

**How it showed.** A seat with a block or two above the cut exited at its start, and said that its state differed from the certified state. A second start set those blocks aside and caught up.

**Cause.** A share named only a height. A quorum's shares for the same height after the cut came before the validator had acted on that cut.

**Fix.** After a cut of format 7, each notice of shares has the cut's digest, and a validator ignores those with another. That costs 36 bytes a notice.

We first had a validator that diverged look for a cut that its peers had shown. That failed in 3 of 6 runs, and in 1 of 14 with a wait of 2 s, since peers that have just started send shares before they show their cut.

**Test.** `TestSharesFromAcrossACutShowNoDivergence`.
