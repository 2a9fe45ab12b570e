# Dead seats' lists kept an empty validator waiting for a snapshot

**Found by:** a model that followed up leads about the operator's tools.

**How it showed.** An empty validator asked for a checkpoint. Two of its three holders died before they had vouched, and the ledger, which now needed
the empty validator, stood still.

**Cause.** The asker never forgot a seat's list, so the checkpoint seemed to be held by three until an hour had passed.

**Fix.** A seat that has neither vouched nor answered the last 50 questions holds nothing. Questions are counted, and not seconds, so that an
asker which was itself paused forgets nobody.

**Tests.** `TestSeatsThatHaveDiedHoldUpNoSnapshot`, in simulated time.
