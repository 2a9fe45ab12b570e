# A dry run was rejected because another deal had appended

**Found by** a tester of 356aa418.

**How it showed.** A method read a log's length, called another ledger, and appended. While others appended, each of its dry runs was rejected with
"the keys of the log hold something else". The real call committed.

**Cause.** A dry run keeps the head that it has read, and holds up no append. The check for foreign keys searched beyond that old length.

**Fix.** From format 8 that check reads the head from the store. The dry run's own reads still see what they first saw.

**Cost.** One read for each append of a dry run.

**Test.** `TestADryRunAppendsToALogThatHasGrownSinceItWasRead` in `internal/ledger`.
