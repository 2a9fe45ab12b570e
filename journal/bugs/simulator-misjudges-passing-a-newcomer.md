# The simulator took an election that passed over a newcomer for its removal

**Found by** `make soak` at aaef3301, in seeds 646 and 1707 of `TestWholeValidatorsAcrossASwitch`, and 764 of `TestWholeValidatorsWithDelegates`.

**How it showed.** The leader's seat went to a newcomer, while the next seat's holder was itself new. Some validators followed that seat for
under a millisecond, and then all followed the one after it. No block was lost or late.

**Cause.** A newcomer rests for two seconds, until the other ledgers have linked to it. Validators count that from slightly different times, and
a newcomer has no record of it. A wish for a later term counts for the earlier ones, so the election passes through the seat, as it is meant to.
The check allowed that for the first seat, and in runs with liars, but not for another seat in a calm run.

**Fix.** The check is changed, and the product is not. It allows a term of under 50 ms, with no block, at a seat that has changed hands within two
seconds. Hiding such a term from the rest of the validator was considered. It would leave a validator with the wrong leader whenever its own wish to move
on found no support.
