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

Keys from a copy that is older than a cut, with no receipt or source of its epoch, now draft a [rival](rival-cut-opens-unaccepted.md), which nobody takes for the first.

**Tests.** `TestACutsEpochBeginsOnlyOnce`, and `tools/faults/second-loss-before-shipment.sh`.
