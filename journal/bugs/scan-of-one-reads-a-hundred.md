# A scan of one record was charged for a hundred

**Found by** a model that tested the ledger's rules.

**How it showed.** A method that took the first of a queue of 2 KB records fifty times was rejected for using more than 8 MiB.

**Cause.** Every scan fetched pages of 100, and the tree paid for the whole page.

**Fix.** For trees that begin in format 4, Starlark's `limit` goes down to the ledger, by way of `Records.ScanUpTo`. Go's `Scan` cannot know when its loop will stop,
so it fetches its first page [in pieces](upgrade-scan-pays-twice.md).

**Test.** `TestAScanIsNotChargedForAHundredRecordsThatItDoesNotWant` in `contracttest`.

**Cost.** A Go scan that reads on takes up to two more of its method's 4,096 operations. `ScanUpTo` takes no more than before.
