# A split that only a port had shown named only its root

**Found by** a tester of 356aa418, with `forgotten-split-omits-rolled-back-peer.sh`. A healthy ledger had rolled its part back, and the status said that it had committed.

**Cause.** The root has no proof of such a deal, so it does not know its participants. It named as unheard only peers that had had cuts.

**Fix.** It names every peer as one that may lack the deal. The cost is that ledgers which had no part are named too.

**Test.** `TestACallThatAPortHasPaidIsNeverRejectedOrRefused`.
