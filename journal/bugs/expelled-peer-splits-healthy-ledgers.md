# Expelling a peer to open a cut ledger aborted deals that the peer had applied

**Found by** a tester of e06120f6.

**How it showed.** The guarantees stated it as a limit. The root's operators expelled an absent peer, and every other holder aborted the trees that this peer
had committed.

**Cause.** The root took the silence of an expelled peer for a denial, on behalf of ledgers that had not expelled it.

**Fix.** Those trees [stay in doubt](../denials.md) until the root has heard the peer, or the holder's own operators expel it. `health` names the trees and both
ways out.

**Cost.** Their holds stay for that long.

**Tests.** `TestAHolderStaysInDoubtWhileItsRootHasNotHeardAParticipant`.
