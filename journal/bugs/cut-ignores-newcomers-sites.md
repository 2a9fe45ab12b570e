# A cut dropped its newcomers' sites

**Found by** a model that tested the operator's tools.

**How it showed.** A newcomer put two of four seats in one site, and `health` had no warning.

**Cause.** `--seat` did not read the site in the public file, and a cut had no place for it.

**Fix.** A cut of format 6 carries its newcomers' sites.

**Cost.** Programs of e06120f6 [cannot read such a cut](cut-with-newcomer-divides-old-peer.md).

**Test.** `TestACutPlacesItsNewcomers`.
