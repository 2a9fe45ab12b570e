# A cut root's abort hid a settled commit

**Found by** a tester of 2df453c6.

**How it showed.** One ledger settled a commit by its receipt. The root was cut to before that commit, opened without that ledger, and let it back later. Another healthy ledger then aborted the deal, and no split was named.

**Cause.** The root refused its undecided trees as it opened. The settler took that abort for the root's answer, and reported only unanswered settlements.

**Fix.** A settled commit is reported unless the root has confirmed it as a commit. Its proof is also sent with the unfinished ones, which never expire.

**Cost.** Each levelling after a root's cut carries the proofs of all that root's settled commits.

**Tests.** `TestARootLearnsOfASettledCommitThatItHasAbortedSinceItsCut` and `tools/faults/roots-abort-hides-settled-commit.sh`.
