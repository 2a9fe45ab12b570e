# A long `after` in a scan stopped a ledger for ten seconds

**Found by** a model that tested the ledger's rules.

**How it showed.** One call made 4,000 scans that each began after a text of 3 MB.

**Cause.** That text was neither bounded nor charged, and each scan copied it several times.

**Fix.** The ledger cuts it to the length of the longest key. The rest orders no key, so no answer and no charge changes, and old blocks replay as before.

**Test.** `TestALongAfterOfAScanCostsNoMoreThanItIsCharged` in `internal/scenario/cost`.
