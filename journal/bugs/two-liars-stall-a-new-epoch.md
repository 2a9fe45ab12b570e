# A ledger with two liars stood still after a rotation

This bug is open, and **has not been traced**. No fix has been tried.

**Found by** a model that ran 10,000 new seeds of the whole validators. Only seed 902532 failed. Seeds 1 to 10,000 pass, and 10,000 others passed shortly before.

**How it showed.** A ledger with two liars had just handed a seat over. All seven stood at block 24, and a peer's batch had waited for 26 s when the run gave up. Two honest
validators, one of them the leader, had not caught up with their engine. No answer was wrong.

**Test.** `TestALedgerWithTwoLiarsGoesOnAfterARotation` is expected to fail. `-story` prints what happened.
