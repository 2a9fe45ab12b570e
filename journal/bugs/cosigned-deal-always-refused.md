# A co-signed deal whose branches compete was refused every time

**Found by** a tester of e06120f6.

**How it showed.** It passed its rehearsal, and the last signer's `inbox sign` was refused on an idle ledger, as was each repeat.

**Cause.** Turns needed a second attempt, which only the first signer can sign.

**Fix.** From format 6 the root runs a co-signed tree again in turn, within the attempt and its deadline.

**Cost.** A root keeps a second copy of a co-signed call's arguments until the decision.

**Test.** `TestACosignedDealTakesTurnsInItsOnlyAttempt`.
