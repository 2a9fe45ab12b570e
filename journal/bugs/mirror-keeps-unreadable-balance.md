# A mirror kept a balance that its member may not read

**Found by** a tester of 356aa418.

**How it showed.** The balances added up to 500, and to 0 after an unrelated deployment.

**Cause.** Each posting wrote a row of `balances`, which goes by the statement rule. A listing goes by the read rule.

**Fix.** A validator asks the read rule too, and marks the posting `gone` if that denies it. The mirror then has the posting and no balance. This
changes no header, so it holds in format 7 too.

**Cost.** One question to the rule for each balance in a page, or for each posting if the rule looks at the amount. Auditors need none.

**Test.** `TestAPostingSaysIfItsBalanceMayNotBeRead`, the seeded test of a mirror's life, and `mirror-keeps-unreadable-balance.sh`.
