# Keys that were put in place at each boot stopped a ledger after a power cut

**Found by** a tester of e06120f6.

**How it showed.** Single reboots passed with no warning. When all rebooted together, the ledger stood still with every folder intact, and `recover` asked for a cut.

**Cause.** The mark could only be beside the key, and nothing but sound peers could replace a lost one.

**Fix.** The setting `notes` gives the mark a lasting place. A mark in memory is refused at once, and so is a founder's unused mark that has been put back. A mark that is lost in another way is a warning from the first reboot. `validator mark-latest`, which `health` names, brings the ledger back without a cut.

**Cost.** Five operators who give that word for old copies roll the ledger back.

**Tests.** `TestALedgerThatHasLostItsMarksGoesOnByItsOperatorsWord` and `TestAMarkInMemoryIsRefusedBesideVotesThatLast`.
