# A cut from before a peer's records let a committed id run again

**Found by** a model that checked the recovery of ledgers in format 4, and again by a tester of e06120f6.

**How it showed.** A ledger of format 4 lost two deals that its peer had applied. Neither was named. One was sent again, and paid twice. The other's root still
said that it was applied everywhere.

**Cause.** A peer names lost deals from its records, which begin with format 5 and last for its retention of ids. Both ends took a deal that was not listed for
one that was not lost. A first fix refused unknown UUIDv7s of the period, and only warned about other ids.

<<<<<<< main
**Fix.** No id runs that may be of the period, even one that is known as refused. An id with no date may be, until the operators enact `propose reconciled`. The
same holds while a ledger has not heard a peer that it expelled in order to open. The peer learns the last of its blocks that the cut ledger has heard of, and
answers for later commits that have no record as split. An old id keeps no list of its ledgers, so it is just not called applied.
||||||| base
**What was fixed.** An unknown UUIDv7 that is dated no later than such a period is too old. `recover` states the risk before anyone signs, and `accept`, `verify`, `status` and `health` warn against a resend.
=======
**A first fix that was none.** It refused an unknown UUIDv7 of that period, and had four commands warn about other ids. Those still paid twice. So did a UUIDv7 whose tree was undecided
or refused in the state that was kept, since it was not unknown, and its retry ran.
>>>>>>> theirs

<<<<<<< main
**Cost.** Until that proposal, only new UUIDv7s run, and `health` fails. These deals get no event, since nobody has their ids: a participant's write may leave
no leaf. An id that is sent again after the proposal does run, and so does a UUIDv7 that was dated over 30 minutes ahead. Having each member reconcile would
close that too, but would stop every member's every call.
||||||| base
**Still open.** An id with no date cannot be told from a new one, and the deals are still not named. Members' receipts, or the peer's events and postings, could name most of them by a proposal. That was not tried.
=======
**A second that left a hole.** It let a UUIDv7 run if it was dated after the period. But a submitter chooses that date. An id from a clock that was one minute ahead paid twice,
and so did one that was three hours ahead, once its date had come.
>>>>>>> theirs

<<<<<<< main
**Tests.** `TestAnIDFromBeforeThePeersRecordsDoesNotRunAgain`, `TestNoIDThatAnUnheardPeerMayHaveRunsUntilItIsHeardOrReconciled` and
`TestARootDoesNotCallAppliedWhatAPeerHasLostWithNoRecord`.
||||||| base
**Test.** `TestAnIDFromBeforeThePeersRecordsDoesNotRunAgain` passes for a UUIDv7, and is expected to fail for any other id.
=======
**Fix.** An id with no final outcome runs only once its submitter has reconciled. Until then a call, a status and a draft all get `unreconciled`, which is of the
kind "not known". Reconciling is a call that the ledger answers itself, so every SDK, the gateway and any HSM can sign it, and it leaves a receipt. It names the cut, and the ids that must not run.

The root of a deal whose participant was cut learns the last of its own blocks that the participant had heard of. It answers `maybe_split` for commits from there until its records begin, unless
their proofs show that the participant had no part. A commit in an earlier block may have been heard of and not consumed. The participant still holds that tree, so it lists those.

| option | why not |
| --- | --- |
| never run a UUIDv7 that is dated ahead, and go on trusting later dates | format 4 has run such ids, and its cuts are the likeliest to pass the records. In format 5 it would rest on two ledgers' clocks, in blocks that are lost |
| take the call's expiry for its date | an SDK or `batch` signs an old id afresh |
| take the count of cuts in a request for consent | accepting a cut is needed even to look at the ledger |
| a flag in each signed call | it would stay in scripts for good, and cover the next cut too |
| answer `too_old` | that is final, so a co-signer could not withdraw a draft that would run after reconciling |
| name the deals from the peer's events | a participant's write may leave no leaf |

**Cost.** Every member must reconcile before its next call to that root. That includes one that is admitted later, since a lost block may have admitted it before. An old id keeps no list of its ledgers, so `maybe_split` then covers every commit of those blocks.

**Tests.** `TestAnIDFromBeforeThePeersRecordsDoesNotRunAgain`, `TestAnIDThatWasDatedAheadDoesNotRunAgainWhenItsDateComes`, `TestARootDoesNotCallAppliedWhatAPeerMayHaveLostUnlisted` and `TestAMemberReconcilesWhatNoPeerCanList`.
>>>>>>> theirs
