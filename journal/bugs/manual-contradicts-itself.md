# The manual contradicted itself

Found by a tester of e06120f6, who listed every promise.

**How it showed.** One page stated a promise, and another its exception. A saved decision "never changed", though a cut can undo it. Asking again was "always safe". Receipts were
"checked offline", approving "needed no connection", and an upgrade "stopped nothing". `statement --from D --to D` was empty with no word of why.

**Cause.** Cuts, settlements and format 5 were written up on their own pages, and the older promises were left as they stood.

**Fix.** Each promise names its exception in place. Those that were bugs, such as a cut file that was paid, have entries of their own. An empty period of dates gets a note.

**Test.** `TestAPayeeKeepsItsBooks` has the note. The manual's tests check its links and its sample output, but not its claims.
