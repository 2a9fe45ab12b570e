# A switch of format stopped an observer's backup

**Found by** a tester of 356aa418.

**How it showed.** An observer of the release before shipped a ledger's only backup. `health` said that every validator was ready, the switch was enacted, and the backup ended there.

**Cause.** `health` and `enact` looked only at the seats and at a newcomer.

**Fix.** Both count observers too, and `--without` takes their names. After a switch, `health` warns of an observer whose binary is too old.

**Cost.** An observer that is down holds up a switch until it is named in `--without`.

**Tests.** `TestASwitchWaitsForAnObserverUnlessItIsLeftOut` and `TestAnObserverOfAnEarlierReleaseIsNamed`.
