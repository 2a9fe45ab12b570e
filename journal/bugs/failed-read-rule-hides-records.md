# A read rule that failed hid every record

**Found by** a model that tested upgrades of contracts.

**How it showed.** A new version's `may_read` looked for a field that the old records lacked. Their owner got a certified listing with no keys, and the exit code 0.

**Cause.** An error, a panic, a record that did not fit its Go type and a rule that ran out of steps all counted as a denial.

**Fix.** In format 5, each [fails the read](../whole-answers.md#rules-for-reading) with the cause `rule_failed`.

**Tests.** `whole_answers_test.go` in `internal/ledger`, and `TestOnlyTrueAllowsAReadAndOnlyAFalseValueDeniesOne` in `contract/script`.
