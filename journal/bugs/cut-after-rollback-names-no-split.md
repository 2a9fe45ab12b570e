# The cut after a rollback named no split

**Found by** a model that tested real processes.

**How it showed.** A ledger was put back to images while its peer was down, and sent that peer new calls. The cut that followed named none of the lost deals,
and one paid twice.

**Cause.** The ledger claimed the records of every batch that it had sent. The peer had had other batches under those numbers.

**Fix.** A ledger claims only the batches that were acknowledged, and passes over the commits among the rest that it still has.
A first try forgot the later numbers for good, and `sim/cuts` then showed whole deals named as split after the next cut.

**Cost.** The records of what was in flight are sent once more.

**Tests.** `TestACutAfterARollbackNamesTheDealsOfTheOtherHistory`.
