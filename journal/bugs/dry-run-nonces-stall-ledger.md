# Copies of one dry run held up everyone's calls

**Found by** a model that tested access and privacy.

**How it showed.** A member sent 96,000 copies of one signed dry run, each with a new nonce. Another member's calls took 12 to 25 s.

**Cause.** Each nonce got a watch on the same subject, and each new watch was compared with all of them, under the lock that every submission and block needs.

**Fix.** A dry run's nonce is part of its subject, so a session has at most one watch on any subject.

**Test.** `TestNoncesOfOneDryRunDoNotPileUpOnOneSubject` in `internal/validator/api`.
