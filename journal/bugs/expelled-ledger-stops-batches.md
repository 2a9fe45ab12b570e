# An expelled ledger stopped batches on healthy ledgers

**Found by** a tester of 666c48db, with `tools/faults/expelled-ledger-stops-batches.sh`.

**How it showed.** One ledger expelled another, whose validators ran on, and then gave a member a new key. Every first run of that member under a prefix exited with 2, and asked for the key to be
enacted on the expelled ledger. A faulty ledger could do the same to every member, by turning down every key or by certifying a mark for every prefix.

**Cause.** A first run asks [every other ledger](batch-moved-to-another-root.md) about its prefix, and took an objection from any that the folder knows.

**Fix.** When a ledger objects, the run asks the file's roots whom they have expelled, and believes f + 1 validators of each. If some root has expelled that ledger and none still deals with it, the run names it and goes on.
The word of other ledgers does not count, since a faulty one could then silence a healthy one.

**Cost.** One inspection of each root, only after an objection. A file that was paid on a ledger, and is moved under the same prefix to a root that has expelled that ledger, is paid again, with a note.
Nothing tells such a mark from a false one.

**Since then.** That still let a ledger that had joined later object. With [names](../batch-names.md), no other ledger is asked, and this fix is gone with its cost.

**Tests.** `testOnlyTheNamesLedgerMatters` in `cli`, and the script.
