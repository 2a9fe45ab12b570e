# A cut made a former auditor one again

**Found by** a tester of format 6, before its release.

**How it showed.** An auditor was made an ordinary member on every ledger. One was then cut to before that, and the member could read others' records there. `health` said nothing.

**Cause.** A ledger deposited its retired keys with its peers, but not the roles that it had ended.

**Fix.** None of its own. Depositing every revoked grant (`internal/ledger/grants.go`) had covered it by the time that it was reported.

**Test.** `TestNoCutGivesBackAGrantWhoseRevocationAPeerHasHeardOf`, and `tools/faults/cut-restores-demoted-auditor.sh`.
