# A draft that has paid is certified as withdrawn after a cut

**Found by** a model that sent drafts again around a cut, on real processes.

**How it showed.** A co-signed draft paid on another ledger, and its root lost it in a cut. `status` called it split, but the inbox showed it as open, and `withdraw` exited with 0.
From then on `submit` called it rejected, and advised agreeing it afresh, which would pay twice. If the id had been named by `reconcile`, `submit` first said that it was another call's.

**Cause.** A root keeps only the id of a commit that it has lost. A draft's standing goes by its terms, so the lost commit counted as another call, which counts for nothing.

**Fix.** A draft that may be the lost call ends with no verdict: its status is `too_old`, and its code `maybe_split`. That overrides any withdrawal, which may have been noted before the id was named.

| option | why not |
| --- | --- |
| answer that the draft is split | the root would certify a commit of terms that anyone can make up |
| let a withdrawal from before the cut stand | after a second cut, its height does not show whether it came before the lost commit |

**Cost.** A reconciliation names no co-signers. So on a ledger that needed one, a member who guesses another's id can learn that it was lost.

**Tests.** `TestADraftThatItsRootHasLostIsNotCalledWithdrawn`, and `tools/faults/split-draft-is-withdrawn.sh` with and without `FORMAT=4`.
