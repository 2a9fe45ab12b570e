# Silent seats hid a crowded one from the pace

**How it showed.** With one site down, deals took up to 10 s and some were refused, whenever one of the five remaining machines lost about half its CPU.

**Cause.** The gap between blocks follows the highest contention but f. Silent seats kept their last, low figures, so leaders ignored a crowded seat that every quorum needed.

**Fix.** A silent seat counts as a crowded one. [The runs and the options](../real-distance.md#the-other-sites-and-the-cause-of-the-collapse) are with the other work on separate machines.
The test is `TestDistantValidatorsPaceByACrowdedSeatOnlyWhileEveryQuorumNeedsIt`.
