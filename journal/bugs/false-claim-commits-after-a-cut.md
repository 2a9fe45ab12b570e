# A faulty ledger and one liar could have a rejected tree committed after its root's cut

**Found by** reading, and shown by a test of the ledger. The forgery was not run on real processes.

**How it showed.** A root rejected a tree in a block that a cut then lost, while a participant still held for it. One validator of that participant read the secret of its vote.
A faulty ledger made a proof from the secret, and showed it to the root. The root passed it on, and the participant committed.

**Cause.** A root could not tell a true proof from a false one, and the holder took any that counted its vote.

**Fix.** From format 7 the holder commits only once [the root has checked its own certificate](../lost-commits.md) of that proof. Until then the tree is in doubt.

**Cost.** A true commit of which no ledger has a certificate now takes an operators' guess.

**Tests.** `internal/ledger/claims_test.go`, the faulty peer of `internal/testing/sim/cuts`, and `tools/faults/cut-holder-commits-on-a-claim.sh`.
