# `recover` passed machines that were put back with their marks

**Found by** a tester, who ran `recover` on images from before a cut, and on images that had not been started.

**How it showed.** `recover` succeeded, which means that nothing is lost, and the ledger never came up. With `--cut` it signed a cut that said that nothing was missing, although a confirmed payment was.

**Cause.** A sound mark was taken to mean that a folder had its last votes. Nothing compared that with the rebuilt blocks, whose certificates had later signatures of the same keys.

**Fix.** A validator whose key has signed a block that its log lacks cannot go on, and cannot vouch for a cut. A signature leaves a validator only once its log has recorded it, so no honest seat is taken for such a one.
The signatures are checked, so a liar cannot name a seat falsely. Only the last 64 certificates since the last cut are searched: the last alone names a quorum, and the other seats are too few to go on.

| option | why not |
| --- | --- |
| refuse unless some log reaches the last block | an operator who recovers alone has no other log, and may only have lagged |
| refuse all the folders once one is shown to be a copy | one machine would force a cut on six sound ones |

**Limit.** The sources must have a block beyond the log. If they end where the images do, `recover` cannot see the loss, and the ledger stops when [a client or a peer shows it](../witnesses.md). Logs are compared by height, so one that has as many blocks of a second history passes, unless its validator has stopped for that.

**Cost.** One more reading of each validator's log. A single machine that was put back is no longer filled, and catches up from the others.

**Tests.** `TestMachinesThatWerePutBackNeitherGoOnNorVouch`, `TestASeatThatWasAwayIsNotTakenForOneThatWasPutBack`, and `tools/faults/recover-passes-machines-put-back.sh`.
