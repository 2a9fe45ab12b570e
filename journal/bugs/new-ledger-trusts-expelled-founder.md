# A new ledger trusted a founder that all others had expelled

**Found by** a tester of e06120f6.

**How it showed.** The expelled founder's call committed on a ledger that had been added by the manual's steps.

**Cause.** A ledger begins by trusting every founder, and its part of `propose ledger` only added peers.

**Fix.** That part also expels any ledger that at least half of the others have, and registers no such ledger. `health` warns of any difference that is left.

**Cost.** The new ledger still trusts the founder between its start and that proposal.

**Tests.** `TestANewLedgerExpelsThoseThatTheOthersHave`.
