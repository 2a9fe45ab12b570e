# A new format stopped the whole consortium

**Found by** a model that restarted one ledger's validators on a new release, one at a time.

**How it showed.** The ledger stood still while three or four of its seats had been upgraded, and its calls to other ledgers failed until those had been upgraded too.

**Cause.** A hello was accepted only from a binary of the same format, and a ledger took its format from its validators' clock readings.

**Fix.** A binary also speaks the format before its own, and a ledger switches by a proposal. See [Rolling upgrades](../rolling-upgrades.md). Releases before 397c831 still need one stop.

**Tests.** `TestUpgrading`, `TestFormat4LogsReplayToTheirHeaders`, `TestWholeValidatorsAcrossASwitch` and `tools/upgrade.sh`.
