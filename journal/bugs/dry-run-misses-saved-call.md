# A dry run that changed a balance and then read it missed a saved call

**Found by** a model that checked a record of clients' requests, and, as `dry-run-misses-saved-credit`, by a model that tested the ledger's rules.

**How it showed.** A balance was 60, and a credit of 100 was saved on another root. A dry run that took 100 in two steps and read the balance certified −40.

**Cause.** A dry run copied a balance when it first reserved a change. A reservation waits for no other, so the copy could be from before the saved call. The later
read did wait, but answered from the copy.

**Fix.** From format 4, the first exact read or a scan takes the balance from the store again, and checks the dry run's changes against it. The same mistake had a
mirror image: after a read, a debit was checked against the store but subtracted from the copy. It is now checked against what was read.

**Tests.** `dry_balance_test.go` in `internal/ledger`.
