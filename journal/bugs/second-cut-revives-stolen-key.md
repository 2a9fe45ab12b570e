# A second cut revived a replaced key

**Found by** a tester of the fix that has ledgers deposit their retired keys with their peers.

**How it showed.** A ledger replaced a stolen key, and lost that in a cut. A peer's deposit barred the key. After a second cut from the same backup, the key spent its member's balance.

**Cause.** A barred key was not counted as retired. So the ledger's next deposit lacked it, and replaced the peers' only copies.

**Fix.** From format 6, a ledger retires each key that it bars, and each key in a deposit that it regains from lost blocks.

**Cost.** A key that was barred by mistake, or on a faulty peer's word, is also barred by peers at their next cuts, unless a proposal has named it again here.

**Tests.** `TestASecondCutRevivesNoKeyThatTheFirstHasBarredOrRegained` and `tools/faults/second-cut-revives-stolen-key.sh`.
