# Emptied validators and laggards waited for each other

**Found by** a tester of e06120f6.

**How it showed.** Three emptied validators and one that was far behind stood still for good. With two laggards, nothing said what to do.

**Cause.** A laggard trusts a snapshot only once a quorum has answered, and stale seats gave no answer until a new block, which needed the laggard.

**Fix.** A stale seat answers that it is stale. Once its muster is complete, that counts towards the laggard's quorum, but never as a voucher or in another muster. Where only f seats have the state they cannot be believed, and a warning names `recover`.

**Cost.** None.

**Tests.** `TestEmptiedValidatorsAndLaggardsDoNotWaitForEachOtherInSilence`.
