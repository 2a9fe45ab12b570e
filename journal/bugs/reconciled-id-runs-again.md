# An id from before a peer's retention ran again once the period was reconciled

**Found by** a tester of e06120f6. It is what [the first fix](cut-past-the-records.md) left. A tester of 2df453c6 showed it with an id only 5 minutes ahead.

**How it showed.** A root was cut past a peer's retention. A call that the peer had applied was not named as split. It paid again if it was sent after `propose reconciled`, or if its UUIDv7 was dated ahead.

**Cause.** The root bars a lost id by its date, but the peer dropped its records of all ids alike.

**Fix.** From format 6, a participant drops a commit from its records only if the id's date bars it. It keeps the others for good, and lists them after a cut of any depth. They are named as split, and never run again.

**Cost.** Each participant keeps the id, the signers, the proof and 20 bytes more of each such deal, and about 60 bytes for each batch that has any. It also decodes each record once as it expires. Neither was timed.
The UUIDv7s that clients make by default leave nothing. Records that were dropped before the switch, or that a ledger which is gone has, [cannot be listed](../limits-of-a-cut.md).

**Tests.** `TestNoIDFromBeforeThePeersRetentionRunsAgainOnceReconciled` and `tools/faults/early-id-pays-twice-after-cut.sh`.

**From format 7** the old signature of such an id [never starts again](../signed-cuts.md). `TestAnIDThatAPeerHasDroppedRunsAgainOnlyOnTheWordOfTheOperatorsAndItsSigner`.
