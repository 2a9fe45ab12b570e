# A draft that bound one version paid the fee of the next

**Found by** a tester of e06120f6.

**How it showed.** The root's contract was upgraded while the tree was on another ledger. The tree came back to that contract and ran version 2, and its receipt said version 1.

**Cause.** The binding was checked only at admission, and each later segment gets the active version.

**Fix.** From format 6, a root refuses as `conflict` a tree that meets another version of its own contract. A bound retry is then rejected, and an unbound one runs on the new version.

**Cost.** Trees that span an upgrade in this way take another attempt.

**Test.** `TestATreeThatComesBackToItsRootsContractRunsNoOtherVersion`, and `tools/faults/bound-draft-runs-new-version.sh`.
