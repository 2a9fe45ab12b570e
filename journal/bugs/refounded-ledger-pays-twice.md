# A consortium that was founded again paid a retry twice

**Found by** a model that was writing the runbook for a rollback.

**How it showed.** The new ledgers knew no old id, so a call or a file that a member sent again was a new payment.

**Cause.** An export had only the contracts' keys.

**Fix.** `verify-backup --export` also lists the used ids, and a ledger whose first state has that list answers `too_old` to them. An id with a final
outcome is listed by its hash, and one line covers all UUIDv7s up to the newest. Operators compare exports of different blocks, so the list does not change
while an idle ledger forgets outcomes. Ids of lost blocks can be added by name. `batch` refuses a prefix that the old consortium had used, and does not
ask for another run of lines that are `too_old`.

**Tests.** `TestALedgerThatIsFoundedAgainRunsNoIDASecondTime`, and `TestAConsortiumThatIsFoundedAgainPaysNoRetry` in `cli`.

**Cost and limits.** The old outcomes are not carried over. An unpaid call whose UUIDv7 is older than the newest needs a new id. `calltree export`, which
programs read and which the runbook forbids, still has only the contracts' keys.
