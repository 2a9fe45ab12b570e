# Four kept keys could feed a false state to an empty validator

**Found by:** a model that reviewed the last round's changes, by reading.

**How it showed.** A validator that had lost its data folder knew only the genesis. If no true peer reached it within 5 s, it took a snapshot
from four keys of a past epoch. A founder did not even wait, and voted with them as the fifth.

**Cause.** Every trace of the handovers was in the folder that had been lost.

**Fix.** With each first checkpoint of an epoch, a validator notes that epoch beside its node key. With an empty folder it takes no state until
its peers have shown handovers that lead there, or [five other seats](epoch-note-blocks-restore.md) have answered. If only `state/` is gone it does not wait, since a ledger that has lost
every state recovers from its own logs.

Our first version could wait for ever. Handovers are shown only as a link is made, and a peer that is starting links before it has opened
its state. That peer now [makes the link again](starting-validator-confirms-past-epoch.md).

**Test.** `TestAnEmptyValidatorDoesNotGoBackToAnEpochThatItHasLeft`.

**What no fix removes.** A validator that has lost the note too sees exactly what it would see if that epoch were the present one, four peers
were honest and two were down. The ledger must go on in that case, so the validator cannot refuse. The same holds if its keys are on a disk
that it cannot write, of which it warns.
