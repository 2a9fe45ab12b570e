# `devnet approve` stopped at a ledger that had joined later

**Found by** a model that admitted a member on every ledger of a devnet which another ledger had joined.

**Cause.** The command took a folder's proposals in the order of their names, and failed at the first whose validators' keys it did not hold. The rest got no approvals.

**Fix.** In a folder of several proposals, it names each that is not the devnet's to approve, and goes on.

**Test.** None in the repository. The tester's script passes.
