# A second cut revived a version that had been enacted while the ledger was closed

**Found by** a tester of [the fix for versions that are enacted after a cut](deposit-calls-off-later-version.md), which brought one of its two forms.

**How it showed.** Version 2 was enacted on a closed ledger, and version 3 replaced it after the opening. A second cut went back to the closed state, and version 2 committed calls. It also ran past the height of a lost successor.

**Cause.** What a closed ledger had enacted counted as later than every deposit, even one that it had made after opening.

**Fix.** What a second cut carries over stands only against deposits from before the first.

**Tests.** `TestASecondCutRevivesNoVersionThatWasEnactedBeforeTheLedgerOpened`, and `second-cut-revives-replaced-version.sh` and `second-cut-forgets-lost-successor.sh` in `tools/faults`.
