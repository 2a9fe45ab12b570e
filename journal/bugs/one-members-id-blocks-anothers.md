# One member's id blocked every other member's, in Harbourline

**Found by** a model that tested access.

**How it showed.** Once any deal had used `INV-1001`, every other member's deal with that id was rejected for good, because its declaration existed already.

**Cause.** Declarations and policies were keyed by the id alone, though an id belongs to one submitter on one root.

**Fix.** Version 2 of the contracts keys them as `ROOT/SUBMITTER/ID`. The root follows from the calling ledger, so no arguments change, and the versions can
call each other. Version 1 stays in the binary, unchanged, for the ledgers that run it and for replays. `devnet`, `demo` and `bench` begin on version 2, and the
audit tells the two apart by the state's keys.

**Test.** `TestAnIDBelongsToOneSubmitterOnOneRoot` in `harbourline`.

**Limit.** On version 1, a member can choose an id that spells a key of version 2. That key then stays taken.
