# Alerts took one validator for its ledger

Found by a tester of e06120f6.

**How it showed.** With one validator scraped, `LedgerStalled` said that the quorum was lost when only that one was cut off. `NoBackup` said that nobody ships, while another operator did.

**Cause.** The rules' words claimed more than their metrics know.

**Fix.** Each rule speaks only of the validators that are scraped, and `LedgerStalled` fires only if none of them gets blocks.
A validator that is cut off cannot know whether the rest go on, and still needs its operator. Others' claims to ship were not used to silence `NoBackup`: a liar could make them, and `recover` believes no single operator.

**Test.** The tester's script, which runs Prometheus. `checkMonitoring` checks only that the metrics exist.
