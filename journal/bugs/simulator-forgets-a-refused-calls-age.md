# The simulator forgot the age of a call that had just been refused

**Found by** `make soak` at aaef3301, in seed 4953 of `TestSeedsAcrossASwitchFromAFormatThatDoesNotRun`.

**How it showed.** A tree was said to have been wounded though its call was the oldest.

**Cause.** An older call had just been refused as `unavailable`, after which its retry has a new age. The check dropped the old age at once, but that
attempt still waits on the ledgers that have not heard of its end, and may wound there. The check already allowed that of a call which has ended for good.

**Fix.** The check is changed, and the product is not. It keeps such an age for the same two delays.
