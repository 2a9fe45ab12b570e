# An audit called booked orders lost, and its advice stopped a sound port

**Found by** a tester of 356aa418, twice: with a chain's node that had pruned its receipts, and with a database's standby that was behind.

**Cause.** The audit took what one server showed for all that the system had. A pruned node answers with no events and no error, and the count from events replaced the contract's own.

**Fix.** A count from events that is below the contract's own fails the audit, and blames the node. A database that is a standby is refused.

**Cost.** One more query for each audit. A full count can no longer be run on a standby.

A chain's node that has fallen behind also lacks orders. So an audit that finds any missing fails as not known, unless the node has a block from
after the ledger was read. A chain that has really lost blocks is reported once it has made another. `TestANodeThatIsBehindShowsNoLoss` shows that.

**Test.** `TestOutsideEventsThatANodeHasPrunedAreNotALoss` and `TestOutsideAStandbysBooksAreNotBelieved`. In `tools/faults`, `pruned-logs-called-lost-commits.sh` and `replica-audit-calls-commits-lost.sh`.
