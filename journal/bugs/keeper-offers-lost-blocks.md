# A keeper offered stored blocks that a cut had lost

**Found by** a tester, as a lead. It was shown in a keeper's listing of its storage, and not on running validators.

**How it showed.** The listing had a segment from before a cut in full, with its lost blocks. An asker checks what it is sent, so that could only hold up a copy.

**Cause.** Handovers say where each epoch's history ends, and a keeper read storage with none.

**Fix.** It uses those that it has noted beside its keys. It still knows nothing of a cut that came after its last checkpoint.

**Test.** `TestAKeeperOffersNoStoredBlockThatACutHasLost`.
