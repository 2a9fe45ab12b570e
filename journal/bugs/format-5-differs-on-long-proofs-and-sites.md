# In format 5, two rules differed from those of e06120f6

**Found by** reading, before the release of format 6. Either could have halted a ledger in the middle of its upgrade. Neither was shown on real processes.

**Causes.**

1. A cut root that had been shown only proofs of over 1,200 bytes gave a holder no answer, where e06120f6 answers with an abort. A peer in format 6 sends such proofs.
2. A handover of an earlier epoch is passed over, but e06120f6 first refuses one with a field that it does not know. A cut now has `sites`, and may be among the handovers
   of a settlement's statement, of its receipt, or of a delivery.

**Fix.** Before format 6 the root answers with an abort, and later fields are hidden in those handovers and in the header that a peer says it has fenced.

**Cost.** A root that e06120f6 has cut keeps that release's wrong abort of a tree with so long a proof, until it switches.

**No bug.** `commitLog.next` no longer skips the records up to `Gone`. Before format 6 there are none: `write` makes none, and `prune` deletes all of a batch's records as it raises `Gone`.

**Test.** `TestARootOfFormat5PassesOverALongProofAsItsReleaseDid` and `TestALedgerOfFormat5RefusesEvidenceWithACutsSitesAsItsReleaseDid`, which has a statement.
