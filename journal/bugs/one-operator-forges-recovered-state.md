# One operator's folder beat six honest backups

**Found by** a tester of e06120f6.

**How it showed.** An operator changed a balance from 100 to 1,000,000 in its folder, and handed that in. The other six recovered from it, saw no fault, and certified the balance.

**Cause.** No certificate covers a state, and `recover` took the newest checkpoint without reading any other.

**Fix.** It compares the states of all sources, and a contradicted one needs f + 1 operators ([the design](../recovered-states.md)). A block that does not give its
certified header is passed over, where it used to end the recovery.

**Cost.** One checkpoint of each source is read, and the blocks between them are executed once. Sources that do not settle the matter need `--state`.

**Test.** `TestNoOperatorIsBelievedAgainstTheOthers`.
