# The same source with a later height did not put its version off

**Found by** a model that tested the project, with `put-off-source-runs-early`. It came from our own unreleased fix of the default version number.

**How it showed.** Operators scheduled a Starlark version, and then enacted the same command with a later `--height`. The code ran from the first height.

**Cause.** The default number followed the highest ever enacted, so the source became a further version, and the one that was due earlier stood.

**Fix.** `propose contract` does not know whether a version above the running one is due, or what its source is. So with `--source` and `--height` it then
asks for `--version`, and says what each choice does. Without a height the new version cancels all that are due, so the default stays.

**Test.** `TestDescribeAndReviewShowWhatALedgerRuns` in `cli`.

**Cost.** A proposal with a height also needs `--version` after a call-off, where the default would have been right.
