# The command of 397c831 said that an overdraft would commit

**Found by** a tester of e06120f6.

**How it showed.** On a ledger of format 5, that command's dry run of an overdraft of a hidden balance said "would commit", with no caveat.

**Cause.** The span that says what was not judged had the root's path. That release keeps one span for each path, so the root's own replaced it.

**Fix.** From format 6 the span has a path that no call can have, and its method is the caveat in words. That release then shows it in the tree, with the ledgers. Later ones know the span by its holds, as before.

**What cannot be done.** A program of 397c831 that reads only the status still sees a pass, as one of any release does. Its requests are the same as those of e06120f6, so any other status would also reach that release's programs, which are right.

**Cost.** About 40 bytes in such an outcome.

**Test.** `TestAProgramThatOnlyDrawsTheTreeShowsWhatWasNotJudged` in `internal/ledger`.
