# A faulty holder could have a cut root disbelieve a healthy peer

We found it by reading the code, and reproduced it in a test of the ledger.

**How it showed.** A healthy peer showed a lost commit whose record had expired, so the root needed a holder to give its id. A faulty ledger asked about that serial under a false id.
The root then believed no more lost commits from the healthy peer, and the true deal was never named as split.

**Cause.** The serial's tag did not fit the id, and the root blamed the peer that had shown the serial.

**Fix.** Either of the two may have lied, since a faulty caller can make up a tree for a healthy holder. So the root stops believing only that holder's ids for that peer's serials.

**Test.** `TestAFaultyHoldersDoubtDiscreditsNoOtherPeer`.
