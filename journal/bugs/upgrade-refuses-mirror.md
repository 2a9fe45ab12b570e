# An upgraded mirror refused the tables that 356aa418 had made

**Found by** a tester of f8f3e02b, who gave the new program a schema of the old one. It ended with "its tables have layout 2, and this release writes 3".

**Cause.** After the release, the table `parts` was given arrays, to save rows. The layout's number rose, and nothing converted the old tables.

**Fix.** `parts` has the released layout again, so there is nothing to convert. The saved progress, a connector's tables and the chain's contracts had not changed.
A conversion was the other choice. It would rewrite the longest table under a lock, stop every subscriber to which the owner publishes the tables, and
keep a spare of the earlier release from taking over.

**Cost.** About 170 ms of the server's 2,700 for 30,000 deals, which was within the noise of the whole ([mirror-speed.md](../mirror-speed.md)).

**Test.** `TestOutsideAMirrorOfTheLastReleaseGoesOn` loads a dump that 356aa418's code wrote, with a deal held back, finishes that deal and takes a cut. Also
`tools/faults/upgrade-refuses-mirror.sh`.
