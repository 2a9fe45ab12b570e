# The upgrade's copy held only links

**Found by** a model that tested the operator's tools.

**How it showed.** With `order/`, `state/` and `archive/` as symbolic links, which the manual allows, going back from an upgrade failed. The old binary said
"the saved ledger has format 4, and this binary reads up to 3", and no copy of the old data was left.

**Cause.** The changelog's step 3 gave `cp -a`, which copies a link and not what it names.

**Fix.** The step gives `cp -aL`, and going back replaces what is in a link or a mount point.

**Test.** The fix is to instructions, and has no test in CI. On seven validators of e5075f8 with such links, the old steps left a ledger that could not start.
After the new ones it was healthy, knew its earlier call and committed another.
