# The check of an upgrade said that a call to a port breaks

**Found by.** A tester of f2e4e660.

**How it showed.** A new version added only a comment, and `propose contract` said `BREAKS`, since "there is no such contract".

**Cause.** The check asked for the source of each callee. A port that passes calls on has no source and no version.

**Fix.** A name with no version is looked for among its ledger's ports. The call breaks if the port is closed or does not list the caller.

**Cost.** Any other call to a port is listed as not checked, since only the outside system knows its methods.

**Test.** `TestACallToAPortBreaksOnlyIfThePortWouldTurnItAway`.
