# Failed runs that had been rerun, or put down to a busy machine

**Found by** a model that reviewed the journal. Here is what became of each.

| run | result |
| --- | --- |
| `devnet rotate` after a restart, and two audits during rotations | Both were reproduced and [fixed](rotation-fails-devnet-and-audit.md). |
| 3% of deals refused on links of 100 ms | The refusals did not recur, but their likely cause shows. At 500 deals a second for 90 s on 8 cores, the slowest deal took 9.1 s of its 10 s deadline, and p99 was 6.6 s. Without the 17 changes of tariff those were 4.9 s and 4.5 s, with the same median. A change waits for the deals that have read the tariff, and later ones wait for it, so they take twice as long. That is how locks work, and such links need a longer deadline. Each was one run,. |
| Seeds 1000 and 1100 of `tools/promises` | **The cause is not known.** No record of either failure was kept. All twelve scenarios passed once on a later commit, at load averages of 100 to 170, and the failures were at 600 and 730. A call with no outcome under liars is what [a starved repeat](liar-starves-repeats.md) or [an unbounded excuse](late-certificates-excuse-censorship.md) would give. Both have been fixed since. |
| Five of eight upgrade runs | **The cause is not known**, since their script is gone. Two models that wrote none of the fixes made 14 upgrades from the three releases, on both engines, and all passed. |
