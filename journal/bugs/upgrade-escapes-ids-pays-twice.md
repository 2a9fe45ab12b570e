# An unchanged contract paid an invoice twice after an upgrade

**Found by** a model that reproduced the known issues, with `upgrade-escapes-ids-pays-twice` and `upgrade-in-flight-two-ids`.

**How it showed.** A contract kept `paid/` and `ctx.id`. On 93253d6 it wrote `paid/INV/7`. After the upgrade it was told `INV%2F7`, missed
that record, and paid again. A tree that was in flight had one form of its id on each of two ledgers.

**Cause.** The form of the id followed the ledger's format, and not the contract's version.

**Fix.** As a ledger comes into format 4, it notes which contracts may have keys in the raw form (`internal/ledger/facts.go`).

| the version | is told |
| --- | --- |
| comes straight from format 1, where no id had a mark | the escaped id, so `LC1/approved` cannot name its other keys |
| was deployed in format 2, and never ran in format 3 | the raw id, as before |
| was deployed in format 1, ran in format 2, and never in format 3 | neither: asking for an id that has a mark rejects the call. Raw is unsafe for it, and escaped could miss a key |
| ran in format 3, or is deployed later | the escaped id, as before |

A contract that ran in format 2 and then in format 3 may have keys in both forms, and so may one that is given a new version. No choice of form
is right for those. So when a method of such a contract ends, the ledger looks at each key or prefix that it holds with the id in it. If nothing
is stored there, something is stored under the other form, and the tree has not looked at that, the call is rejected with both keys in the reason.

**Tests.** `facts_test.go` in `internal/ledger`. The test that expected the form to change at the upgrade now covers the switch to format 3 alone.

**Options that were dropped.** Leading the contract to the old key would let an id reach a key that it never owned. Refusing every marked id
on ledgers that ran format 3 would stop contracts that are right.

**Costs and limits.** Only calls with a marked id, to an old contract, pay for the check. The check cannot see an id that a contract has hashed, or
keeps inside a record. An old version and a new one on two ledgers are told different forms of one id, each the form that its own keys have.
