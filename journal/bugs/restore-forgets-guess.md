# A restored holder forgot its guess, and applied what the next holder had aborted

**Found by** a model that read the settlements.

**How it showed.** Two ledgers held for a tree of an expelled root, and both aborted it as a guess. The first then lost its seven disks, and was restored from a backup
from just before the guess. The root came back. The restore was confirmed, and that ledger applied the root's commit.

**Cause.** A restored ledger learns of a lost block only from a peer that holds a later certificate. A settlement sent no batch, so none did.

**Fix.** From format 4, a block that enacts a settlement or a fence sends a batch to each peer, as [a registration](restore-misses-later-peer.md) does. Both now
send one to a suspected peer too, since it may be back before the restore. On validator processes the restored ledger then stopped as rolled back, and
one with a backup from after the guess ran on.

**Test.** `TestPeersWitnessFencesAndSettlements` in `internal/ledger`.

**Cost.** One empty batch to each peer, for each fence and settlement. A backup from before one can no longer restore a whole ledger.

## When no peer had taken that batch

**How it showed.** `bank` was cut off from the other ledgers when it guessed, and `tax` followed it on the word of its validators. `bank` was then restored, was confirmed, and
applied the root's commit. A lost fence does the same harm the other way round.

**Fix.** A ledger notes the height of each fence and settlement, and how far each peer has acknowledged the batches that announce them. It sends that batch later to a peer
that was jammed, expelled or had not registered it. Its answer about a tree names the witnesses, and the command takes no guess on a step that lacks one. The witness must be the
ledger that relies on the step, since a third might be faulty and deny it during the restore. A third will do only where the two exchange no batches. A commit needs no witness,
because whoever has followed it keeps the proof, and that stops a guess.

**Tests.** `TestAStepIsWitnessedOnlyByThoseWhoHaveAcknowledgedIt`, `TestAPeerThatIsLetBackWitnessesAnEarlierGuess`, and seven cases of `TestASettlementMustAgreeWithWhatIsKnown`. On validator
processes `tax` was refused, and after the restore both ledgers committed.

**Cost.** Two holders that are cut off from each other cannot finish a guess until they meet. A holder that only the root had registered must first be registered by another ledger,
which the simulator's careful operators now do. The command waits up to 5 s for an acknowledgement that is on its way.

**Limits.** An operator who deletes `data/restored` waives the wait for every witness. Nor does a restore wait for a witness that was [registered after the backup](restore-misses-later-peer.md).
In both cases the ledger stops once the witness reaches it.
