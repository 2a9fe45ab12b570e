# Two releases judged a peer's cut differently

Found by a tester of the fixes to cuts. The rule that keeps final blocks had brought it.

**How it showed.** A ledger was cut under load. Its peer, in format 5 with half of its seats on e06120f6, halted as it enacted the acceptance. With every seat on e06120f6 it refused the cut, and stopped when it was upgraded.

**Cause.** From format 6, a cut that admits a loss may keep blocks that have no certificates. That was judged by the cut's format, and not by that of the ledger which judged it.

**Fix.** A ledger of format 5 refuses such a cut, as e06120f6 does. `propose cut` says that it must switch first.

**Cost.** The cut ledger stays closed until such peers have upgraded and switched. The other way would be to give up those blocks, and with them confirmed deals.

**Test.** `TestALedgerOfFormat5JudgesACutAsItsReleaseDid`, and `tools/faults/old-peer-refuses-cut.sh`.
