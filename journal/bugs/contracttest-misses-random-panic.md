# `contracttest` passed a method whose panic differed between runs

**Found by** a model that compared `contracttest` with real ledgers.

**How it showed.** A method panicked with the first bad key of a map. Its test passed 20 times in 20, and one such call then stopped a ledger of seven, whose validators certified different words.

**Cause.** The repeated runs compared only a method's operations. They dropped its panic, and never repeated a method's rule or a read rule.

**Fix.** A panic's words count as a last step, and both kinds of rule are repeated too.

**Tests.** `TestPanicsAndRulesThatDifferBetweenRunsFailTheTest`, and `tools/faults/contracttest-misses-random-panic.sh`.
