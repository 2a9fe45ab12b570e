# A ledger that joined after an expulsion kept every mirror waiting

**Found by** a tester of d1ddf795, who lost and expelled one ledger, and had another join. New mirrors got no records, and `--once` never ended.

**Cause.** A mirror wanted every other ledger to have expelled the silent one. The newcomer had never registered it, and so could not.

**Fix.** A ledger has a say only if its changes show a stream to the silent one. At least one must have expelled it, and none may still deal with it.

**Cost.** Changes do not tell a peer that was never used from one that was never registered, so neither has a say. No deal joins such a ledger to the silent one.

**Test.** `TestOutsideAMirrorSeesAnExpulsionWhoeverHasJoinedOrBeenCaughtUpWith`, `TestOutsideASilentLedgerIsExcusedOnlyIfNoneMayStillDealWithIt`, and
`tools/faults/later-ledger-keeps-mirror-waiting.sh`.
