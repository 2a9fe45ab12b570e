# An accepted loss of history fails every later dry run

**Found by** a model that tested `forget-history` on real processes.

**How it shows.** The oldest file is gone from every archive and from the storage, and all operators accept that. `health` still warns, and `recover --dry-run` says `DAMAGED`.

**Cause.** The shipper never raises the height at which its label says that history begins.

**Not fixed.** No fix has been tried.

**Test.** `tools/faults/forgotten-history-fails-every-dry-run.sh` is expected to fail.
