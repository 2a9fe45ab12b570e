# One start with an unreadable segment hid that segment for good

**Found by** a model that tested the operator's tools.

**How it showed.** `archive/` was moved to another disk, and its files kept the wrong owner. The validators started, and marked gaps over their newest
segments. With the owner put right, `events` still had nothing. A keeper, or a validator that had lost its state, would have deleted the segment.

**Cause.** An error of opening or reading a segment counted as its end.

**Fix.** Only the end of the file, a torn record or a bad checksum ends a segment. Any other error fails the start, before anything is marked or
deleted.

**Test.** `TestAStartThatCannotReadTheArchiveChangesNothingInIt`.

**Cost and limits.** A bad sector in the newest segments now keeps a validator down until the disk is mended or that file is moved away.
