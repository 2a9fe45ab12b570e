# Going back by the manual failed on a new setting

Found by a tester of e06120f6.

**How it showed.** 397c831 would not start with `backup` set, which the changelog had asked for. `notes` does the same to e06120f6.

**Cause.** Settings are read strictly, and the page left the step out. The old binaries cannot be changed, and one that ignored `notes` would not find its mark.

**Fix.** [The page](../../docs/upgrading.md) names the settings to take out.

**Test.** The tester's script, which follows the page.
