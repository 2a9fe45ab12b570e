# A ledger that had joined in format 5 refused its founders after a cut

**Found by** a tester of [the fix for expelled founders](new-ledger-trusts-expelled-founder.md).

**How it showed.** After the last step of the recovery, `health` passed, and the ledger refused every tree that a founder began.

**Cause.** A cut takes a ledger to format 6 with no proposal. If it has never enacted one, it then needs the founders' deposits, and those in format 5 make none.

**Fix.** `propose cut` gives a ledger that refuses a founder a part which restates its limits, with the expulsions of any first proposal. `health` warns of each founder that has registered a ledger and is refused there.
Exempting a ledger whose genesis is of format 5 would have missed one of format 6 whose cut has lost its first proposal.

**Cost.** The ledger's own operators approve one more proposal. If a founder is silent, that part is left out with a note, so that the others can accept the cut. The same command drafts it later.

**Tests.** `TestLedgersThatDisagreeAboutEachOtherAreNamed` and `tools/faults/cut-latecomer-refuses-founders.sh`.

**Later.** From format 7 every cut is followed by a [proposal of the ledger's own](../reopening.md), so `propose cut` no longer adds one.
