# A deal that was settled as a commit was paid again after a new founding

Found by a tester of the fixes to 356aa418.

**How it showed.** A root was lost for good, and a participant settled one of its deals as a commit. The consortium was founded again on exports,
of which the root's lacked the deal. Sent again under its id, the deal was applied on the participant a second time.

**Cause.** The `#applied/` lines came only from the records of commits, and a settled commit has no record until its root confirms it.

**Fix.** An export also lists every settled commit that has an id, as each has from format 5 on. A commit that still stands in line has no effect
in the exported state, so `verify-backup` names it as one to enter by hand.

**Cost.** One line of the export for each settled commit.

**Tests.** `TestAnExportListsSettledCommitsAndNamesThoseInLine`, and the fault script of this name.
