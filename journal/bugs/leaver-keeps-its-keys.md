# A leaver that was no founder could keep its keys for good

**Found by** testers of e06120f6 and of this release.

**How it showed.** A validator that entered a cut which took its seat never retired. Nor did one that was replaced while its folder was empty.

**Cause.** It knew that it had had a seat only from the genesis, or from a set that it had run in since its start.

**Fix.** It also looks in its state's last handovers. With no state it looks in those beside its keys. At first it did not after any cut, which may have undone them.
Now it passes over only those that an unnoted cut has not kept, and that its peers have not shown either.

**Cost.** None. One whose seating a cut has undone keeps its keys, since it may be a newcomer again.

**Tests.** `TestALeaverWhoseFolderWasEmptiedErasesItsKeys`, `TestAnEmptiedLeaverErasesItsKeysAfterACut`, `TestOnlyHandoversThatNoCutHasUndoneShowASeat`, and `tools/faults/self-replaced-signer-keeps-keys.sh`.
