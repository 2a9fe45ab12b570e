# A peer of format 4 let dry runs measure a hidden balance

**Found by** a tester of e06120f6.

**How it showed.** The root and the balance were on a ledger of format 5, and the call passed through one of format 4. Twenty dry runs gave the exact balance.

**Cause.** The balance was spared only if every ledger on the way was in format 5. But only the root has to say that it was not judged, and a vote goes straight there.

**Fix.** A ledger of format 6 never judges a hidden balance in a dry run. If the root is in format 4 and so cannot say that, a debit is refused as `conflict`, whatever its size.

**Cost.** Such dry runs fail until their root has switched. A credit from such a root is taken for granted with no caveat, since refusing it would stop the rehearsal of every payment. Only an overflow could fail it.

**Test.** `TestALedgerOfFormat4LetsNoDryRunMeasureAHiddenBalance` in `internal/ledger`.
