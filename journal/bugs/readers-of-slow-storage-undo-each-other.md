# Readers of slow storage undid each other's work

**What users met.** With old history in slow storage and several readers at once, some were refused for as long as they asked. No answer was wrong.

**Cause.** A block is checked against an anchor, whose headers lie in other segments. A reader fetched its block's segment, and then the anchor's, which pushed the first out of
the four that memory holds. When it asked again it waited for the first, and the second went unused.

**Fix.** A reader gets its block's header and then the anchor's headers, each of which is kept, before it reads the block. It never needs two segments at once.

**Test.** `TestReadersOfSlowStorageGetOnByAskingAgain` failed 29 runs of 300 before the fix, and none after. It now runs its case of eight readers 30 times.
