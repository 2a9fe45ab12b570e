# A cut from before a peer's records let a committed id run again

**Found by** a model that checked the recovery of ledgers in format 4, and again by a tester of e06120f6.

**How it showed.** A ledger of format 4 lost two deals that its peer had applied. Neither was named. One was sent again, and paid twice. The other's root still
said that it was applied everywhere.

**Cause.** A peer names lost deals from its records, which begin with format 5 and last for its retention of ids. Both ends took a deal that was not listed for
one that was not lost. A first fix refused unknown UUIDv7s of the period, and only warned about other ids.

**Fix.** No id runs that may be of the period, even one that is known as refused. An id with no date may be, until the operators enact `propose reconciled`. The
same holds while a ledger has not heard a peer that it expelled in order to open. The peer learns the last of its blocks that the cut ledger has heard of, and
answers for later commits that have no record as split. An old id keeps no list of its ledgers, so it is just not called applied.

**Cost.** Until that proposal, only new UUIDv7s run, and `health` fails. These deals get no event, since nobody has their ids: a participant's write may leave
no leaf. An id that is sent again after the proposal does run, and so does a UUIDv7 that was dated over 30 minutes ahead. Having each member reconcile would
close that too, but would stop every member's every call.

**Tests.** `TestAnIDFromBeforeThePeersRecordsDoesNotRunAgain`, `TestNoIDThatAnUnheardPeerMayHaveRunsUntilItIsHeardOrReconciled` and
`TestARootDoesNotCallAppliedWhatAPeerHasLostWithNoRecord`.
