# A ledger without keys could not be exported from its sound backup

**Found by** a model that tested the operator's tools.

**How it showed.** With a majority of keys and every folder lost, no command gave the state for a new founding. An operator without its keys could not even run `validator backup`.

**Cause.** Only `verify-backup` exported, and it reads only files. Both commands loaded keys that they do not use.

**Fix.** `recover --export` writes what it has rebuilt. None of the three reads a validator's keys.

**Cost.** None.

**Test.** `TestASurvivorGivesWhicheverPartsItHas`, and `tools/faults/shipped-backup-cannot-be-exported.sh`.
