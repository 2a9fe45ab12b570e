# `health` said "catching up" of a ledger that waited for its operators

**Found by** a tester of 356aa418.

**How it showed.** After a blackout, the validators waited for the backup of a machine that stayed down. `health` said only that each was catching up.

**Cause.** A validator gave clients its reason only once it had caught up, because they take that field to mean that it answers requests.

**Fix.** A reason that catching up will not end is sent as a warning, which clients of any release print. `health` then says that the validator cannot start.

**Cost.** None.

**Test.** `TestABackupStopsALedgerThatIsPutBackThoughItsShipperHasOnlyAPublicKey`.
