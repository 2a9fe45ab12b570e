# `contracttest` never retried a refused id

**Found by** a tester of 2ec11019.

**How it showed.** After a refusal, `CallWithID` with the same call repeated it for good. Real ledgers committed the retry.

**Cause.** It always signed the first attempt.

**Fix.** It signs the attempt after the last that was refused, as clients do.

**Test.** `TestARefusedCallRunsAgainUnderItsID`, and the script of this name in `tools/faults`.
