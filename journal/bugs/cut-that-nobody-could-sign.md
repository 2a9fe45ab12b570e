# Old files, or one stray object, stood in the way of a cut

**Found by** a tester of e06120f6.

**How it showed.** With four old backup files, the draft said that nothing was missing, nobody could sign it, and every run exited with 0. An empty object that was named for a
later epoch barred every cut, even with `--accept-damage`.

**Cause.** Any log passed for its validator's last, and an object's name for its contents.

**Fix.** A cut is drafted as whole only if its drafter can vouch for that. One who cannot sign fails, and is told of `--admit-loss`. A shelf goes as far as the objects that
can be read, and `--without` leaves out one that lies.

**Cost.** Each shelf's last object is read once more. A survivor must draft the cut for it to be whole.

**Test.** `TestOldFilesDraftNoWholeCutAndAStrayObjectBarsNone`.
