# A new mirror that could list no ledger stored no record at all

**Found by** a tester of 6d298254, with one ledger in format 7 and a record on which its read rule fails.

**Cause.** A mirror began to store records and balances only together with its first listing.

**Fix.** It begins once every ledger is either listed or cannot be. That costs nothing.

**Test.** `TestANewMirrorThatCanListNoLedgerShowsWhatChanges`, and `unlistable-ledger-leaves-mirror-empty.sh`.
