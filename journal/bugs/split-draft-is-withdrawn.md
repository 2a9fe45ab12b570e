<<<<<<< main
# A split payment could be withdrawn, and was then paid again

**Found by** a tester of e06120f6.

**How it showed.** A root lost a co-signed payment that a peer had kept. The inbox showed the draft as waiting, and `withdraw` gave a certified rejection, which
says to agree afresh. A call that was sent again got an outcome with no `dropped_by`.

**Cause.** The root learns only the id and the signers of a lost commit, and took every call with that id for another.

**Fix.** Such an id stands for any call of those signers, so a resend, a look-up and a withdrawal all get the split outcome.

**Cost.** A different call that the same signers make under that id is answered as split too. Sending the intent to participants would tell the two apart, but
would let them test guesses at the root's arguments.

**Tests.** `TestASplitDraftCannotBeWithdrawn` and `TestHoldersFollowACommitThatItsRootHasLost`.
||||||| base
=======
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
>>>>>>> theirs
