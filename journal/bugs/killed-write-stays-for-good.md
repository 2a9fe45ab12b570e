# A killed write left the ledger's business behind for good

**Found by** a tester of e06120f6.

**How it showed.** A shipper was killed while it wrote to a folder. The hidden file stayed there, or in `$TMPDIR` if that was on the same disk.

**Cause.** The library chose where to make the file, and nothing ever looked for those that were left.

**Fix.** An object is made in its own folder. Once after each start, the shipper deletes the unfinished ones on its shelf.

**Test.** `TestWhatAKilledWriteHasLeftIsDeleted`.

**Cost and limits.** One walk of the shelf at each start.
