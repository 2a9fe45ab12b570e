# A deposit that came back late was thrown away

**Found by** a tester of the fix that has ledgers deposit their retired keys and expulsions with their peers.

**How it showed.** A ledger lost the change of a stolen key in a cut, and opened without the one peer that had heard of it. That peer came back and returned the deposit, but the key still spent its member's balance.

**Cause.** The returned deposit was compared with the ledger's latest, which it had made on opening, and so seemed outdated. Expulsions were also adopted only on opening.

**Fix.** It is compared with the deposit that the cut kept. An open ledger bars its keys, adopts its expulsions unless a proposal has named that ledger since the cut, and deposits them anew.

**Cost.** A faulty peer that is let back can have ledgers expelled, once, as it could while the ledger was closed. Nothing can bar the key until the peer is heard.

**Tests.** `TestADepositThatReturnsAfterTheLedgerHasOpenedIsHeededAndDepositedAgain` and `tools/faults/late-deposit-is-ignored.sh`.
