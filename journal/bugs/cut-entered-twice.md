# A cut's epoch began twice, and a receipted payment was lost in silence

**Found by** a model that tested `recover` on real processes, with two troubles at once.

**How it showed.** A ledger went on by a cut while its storage was down, confirmed a payment, and lost its disks again. A new cut, in a new file, was the same as the first,
byte for byte, so members and peers had accepted it already. The payment was gone, its receipt still verified, and the ledger stopped as rolled back when a peer reached it.
The old file did the same with keys from a sealed copy, even beside a receipt of its epoch. After a rotation that had not been shipped, the cut ended the wrong epoch, was entered,
and was then refused by the peer. A `recover` of several folders that was killed between two of them refused to run again.

**Cause.** Only a cut that was read from a file was compared with the epoch beside the keys, and no cut with the epochs of receipts. That note had the epoch's number alone,
so a draft could not have ended it.

**Fix.** A validator keeps its handovers beside its key, and a draft ends the last epoch of those. Every cut is refused if a note, a source or a receipt is of a later epoch, or if
it bears a signature that its signer has no note of. A folder that has the cut already is left as it is.

<<<<<<< main
Keys from a copy that is older than a cut, with no receipt or source of its epoch, now draft a [rival](rival-cut-opens-unaccepted.md), which nobody takes for the first.
||||||| base
**Not fixed.** Keys from a copy that is older than a cut, with no receipt or source of its epoch, still draft that same cut. Nothing that `recover` is given can tell.
A time in the draft would change the cut's name, but not the epoch or the keys that sign its blocks.
=======
**Keys from an old copy.** Nothing that `recover` is given can then tell, but everybody who accepted the first cut can. So each draft draws a random *branch* for its validators.
Headers, the engines' votes, the streams' first chains and clients' requests are bound to it, and the second cut is an ordinary rival. It stays closed, `accept`, `verify` and `propose cut`
name it, and a third cut with `--supersede` goes on. The first branch's deals are then named as split, and its receipts as beyond the cut.
>>>>>>> theirs

<<<<<<< main
**Tests.** `TestACutsEpochBeginsOnlyOnce`, and `tools/faults/second-loss-before-shipment.sh`.
||||||| base
**Tests.** `TestACutsEpochBeginsOnlyOnce`, and `tools/faults/second-loss-before-shipment.sh`, whose `CASE=sealed` shows what is not fixed.
=======
| option | why not |
| --- | --- |
| a nonce in the cut alone | the name changes, but the same keys sign the same epoch, so each branch's blocks pass on the other |
| number cuts by the clock, so that the second simply follows | two such numbers do not fit in a batch's number, and a wrong clock brings the bug back |
| let a peer swap one rival for the other | both have the same batch numbers, so the peer's records of the first could not be told to the second. And two peers could swap in opposite orders |

**Tests.** `TestACutsEpochBeginsOnlyOnce`, `TestARivalCutHearsNobodyUntilTheFirstIsSuperseded`, `TestARivalCutIsRefusedUntilTheFirstIsSuperseded`, and `tools/faults/second-loss-before-shipment.sh`.
>>>>>>> theirs
