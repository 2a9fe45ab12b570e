# A draft was in the inbox though sending it was refused

**Found by.** A tester.

**How it showed.** `send` exited with 4 at a cut that had kept its block, and the other party committed the draft.

**Cause.** Both SDKs refused every query at a cut, as if none changed anything.

**Fix.** A send or a withdrawal that has left the client ends as not known.

**Cost.** None.

**Test.** `TestAChangeToAnInboxThatHasLeftIsNotRefusedAtACut`, and the first test of `cut.test.ts`.
