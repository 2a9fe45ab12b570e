# A limit on history made `recover` report damage

**Found by** a tester of e06120f6.

**How it showed.** A validator with a limit had been down while the ledger made more history than that. `recover` said that its folder lacked blocks,
although the backup had them.

**Cause.** Past the limit only the validator's own segments are kept, and the gap above those was reported.

**Fix.** A gap that only the limit has made is no fault.

**Test.** `TestADryRunTellsDamageFromAllElse`, `tools/faults/laggards-own-history-called-damage.sh`.

**Cost and limits.** None.
