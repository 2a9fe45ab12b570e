# Three lost keys ended a ledger whose data was whole

**Found by** a model that tested the operator's tools.

**How it showed.** Three of seven validators were lost with their keys. The other four had every block, but a rotation takes five. Peers would not let a new ledger take the name either.

**Cause.** The only way into a new epoch was a certificate of the old one.

**Fix.** A majority signs a [cut](../cuts.md), and each peer fences the old validators as it accepts it.

**Tests.** `TestAPeerAcceptsOneSuccessorAndHearsTheOldSetNoMore`, and `tools/faults/three-lost-keys-end-ledger.sh`, in which the three come back and run the old epoch with two liars.
