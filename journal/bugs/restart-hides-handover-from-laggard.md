# A laggard waited for ever, because nobody showed it a handover

**Found by** a model that tested ledgers with five validators up. A model that fixed it found the second case.

**How it showed.** A seat had missed a handover, and its next blocks were pruned. It started before four others, one of them the newcomer. It waited
for five seats of the old set to answer before it would trust a snapshot, and nothing committed. In the second case there were two such laggards. Only two seats that they knew
could say that the blocks were pruned, so they never asked for a snapshot.

**Cause.** Handovers are shown only as a link is made, and a validator that is starting links before it has read its state.

**Fix.** The fix of [starting-validator-confirms-past-epoch](starting-validator-confirms-past-epoch.md) cured the first case, since a link is made again when a snapshot
is asked for on it. Now a validator that is starting, or has published no new block for 6 s, also makes every link again on which a handover has not been shown.

**Cost.** A link is reset at most once for each handover, and not while the validator keeps up.

**Test.** `TestLaggardsHearOfAHandoverOnLinksThatWereMadeWithoutIt`.
