# A validator that threw away a damaged log still counted as sound

**Found by** a tester of e06120f6.

**How it showed.** By reading only: the CometBFT engine empties a damaged log, and its validator went on vouching for others.

**Cause.** The mark was compared before the engine opened its folder.

**Fix.** The stamp is read again once the engine says that it has opened its log. If it has gone, the folder is stale.

**Cost.** Four damaged logs at once need `recover`.

**Tests.** `TestAValidatorThatThrowsADamagedLogAwayIsStale`.
