# The two releases judged a cut with a newcomer differently

**Found by** a model that read [the fix for newcomers' sites](cut-ignores-newcomers-sites.md), which caused it. It was never released.

**How it showed.** Every `--seat` put a site in the cut, even an empty one, and e06120f6 refuses a header with that field. A peer in format 5 accepted the cut on this release, so one with validators of both releases would have diverged.

**Cause.** The check of whether a format can follow a cut did not know of the field.

**Fix.** A cut has only the sites that it changes, and a ledger in format 5 refuses one that has any.

**Cost.** If a newcomer names a site, peers must switch to format 6, and members must upgrade, before they can accept the cut.

**Tests.** `TestAPeerOfFormatFiveAcceptsJustTheCutsThatItsReleaseCanRead`.
