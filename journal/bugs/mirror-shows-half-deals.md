# The mirror showed half a deal, and did not say so

**How it showed.** A ledger opened after a cut without a deal's root, one ledger had expelled another, a fence held a commit, a payee's deal
was split, a ledger had just joined, or two ledgers' changes began at different times.

**Cause.** The sieve took an expulsion, a restarted stream or a ledger's first counts for proof that a batch had arrived. It left all splits
to their events, which only signers get.

**Fix.** A deal whose batches have not been seen at both ends is in `splits`, or is left out if it is from before a ledger's changes. The
mirror also names each part that it removes after a cut. A ledger counts as levelling while a fence holds a commit. Holding such deals back
was considered, but a ledger that is gone for good would then stop the mirror.

**Test.** `lacking_test.go`, `begin_test.go`, `payees-mirror-misses-split.sh` and `switches-leave-half-deals-in-mirror.sh`.
